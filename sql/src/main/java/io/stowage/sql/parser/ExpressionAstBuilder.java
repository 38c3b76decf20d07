package io.stowage.sql.parser;

import io.stowage.model.expr.WindowFrame;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ArgumentContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ArrayContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AtTimeZoneContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.BetweenContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.CallContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.CaseContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.CastContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.CollatedContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ColumnContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ComparisonContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ConnectiveContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ConstantContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.DefaultValueContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.DistinctFromContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExistsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExplicitRowContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExpressionContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExpressionsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExtractContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FrameBoundContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FrameContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FunctionNameContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.InContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.InfixContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.IntervalContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.LabelContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.LikeContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NegationContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NestedQueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.OperandContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.OrderByContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.OverlayContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ParenthesizedContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PlainOperandContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PlainPrimaryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PositionContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PostfixCastContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PrefixContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.PrimaryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QualifiedInfixContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QualifiedNameContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QuantifiedContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.RowContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ScalarSubqueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SessionValueContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SliceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SortItemContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SubqueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SubscriptContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SubstringContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TestContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TrimContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TypeContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TypedStringContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.WindowContext;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.ExpressionSyntax.FunctionCall;
import io.stowage.sql.syntax.ExpressionSyntax.Operation;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.WindowSpecification;
import io.stowage.sql.syntax.WindowSpecification.FrameBound;
import io.stowage.sql.syntax.WindowSpecification.FrameClause;
import io.stowage.sql.typing.BuiltInFunctions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;

/** Builds the syntax trees of expressions. Special spellings of a function become plain calls. */
record ExpressionAstBuilder(
    AntlrTokenAdapter tokens,
    SyntaxDepthLimit depth,
    Function<QueryContext, QueryExpression> queries,
    Function<FunctionNameContext, SqlToken> functions) {

  private static final Map<String, String> OPPOSITES =
      Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

  private static final Set<String> MATCHES = SqlToken.words("~~ ~~* ~ ~* !~~ !~~* !~ !~*");

  ExpressionSyntax of(ExpressionContext expression) {
    return expression instanceof PlainOperandContext plain
        ? of(plain.operand())
        : depth.below(1, tokens.first(expression), () -> predicate(expression));
  }

  Optional<ExpressionSyntax> optional(@Nullable ExpressionContext expression) {
    return Optional.ofNullable(expression).map(this::of);
  }

  List<ExpressionSyntax> list(@Nullable ExpressionsContext list) {
    return list == null ? List.of() : all(list.expression());
  }

  ExpressionSyntax.Row row(RowContext row) {
    return new ExpressionSyntax.Row(tokens.first(row), list(row.expressions()));
  }

  List<OrderByItem> orderBy(@Nullable OrderByContext clause) {
    return clause == null ? List.of() : clause.sortItem().stream().map(this::sortItem).toList();
  }

  WindowSpecification window(WindowContext window) {
    return new WindowSpecification(
        Optional.ofNullable(window.name()).map(tokens::first),
        list(window.expressions()),
        orderBy(window.orderBy()),
        Optional.ofNullable(window.frame()).map(this::frame));
  }

  List<SqlToken> parts(QualifiedNameContext name) {
    return Stream.concat(Stream.of(tokens.first(name)), name.label().stream().map(this::label))
        .toList();
  }

  /**
   * Refuses an item of a select list that ends as {@code INTERVAL '3' days} does. To PostgreSQL
   * that is three seconds, under the name "days".
   */
  void refuseUnitThatMayBeAlias(ExpressionContext item) {
    ParseTree last = item;
    while (last.getChildCount() > 0 && !(last instanceof IntervalContext)) {
      last = last.getChild(last.getChildCount() - 1);
    }
    if (last instanceof IntervalContext interval
        && tokens.at(interval.amount).kind() == SqlToken.Kind.STRING
        && interval.timeUnit().size() == 1
        && interval.timeUnit(0).intervalField() == null) {
      throw tokens
          .last(interval)
          .unsupported("a unit that may also be an alias", "write it inside the quotes");
    }
  }

  SqlToken label(LabelContext label) {
    SqlToken token = tokens.first(label);
    if (!token.isName()) {
      throw token.syntaxError();
    }
    return token;
  }

  private ExpressionSyntax predicate(ExpressionContext expression) {
    return switch (expression) {
      case ConnectiveContext connective -> connective(connective);
      case NegationContext negation -> not(tokens.first(negation), of(negation.expression()));
      case ComparisonContext comparison -> {
        SqlToken operator = tokens.first(comparison.comparator());
        yield new ExpressionSyntax.Comparison(
            operator, operator.value(), of(comparison.expression(0)), of(comparison.expression(1)));
      }
      case DistinctFromContext test ->
          negatedIf(
              test.not == null,
              new ExpressionSyntax.Comparison(
                  tokens.at(test.operator),
                  "is not distinct from",
                  of(test.expression(0)),
                  of(test.expression(1))));
      case BetweenContext between ->
          negatedIf(
              between.not != null,
              new ExpressionSyntax.Between(
                  tokens.at(between.operator),
                  of(between.expression()),
                  of(between.operand(0)),
                  of(between.operand(1)),
                  between.symmetric != null));
      case InContext in ->
          negatedIf(
              in.not != null,
              any(tokens.at(in.operator), "=", in.expression(), in.subquery(), in.expressions()));
      case QuantifiedContext quantified -> quantified(quantified);
      case LikeContext like -> {
        SqlToken operator = tokens.at(like.operator);
        List<ExpressionSyntax> operands =
            Stream.concat(Stream.of(of(like.expression())), like.operand().stream().map(this::of))
                .toList();
        yield negatedIf(like.not != null, new Operation(operator, operator.value(), operands));
      }

      case TestContext test -> test(test);
      default -> throw tokens.first(expression).syntaxError();
    };
  }

  /** A chain such as {@code a OR b OR c} is parsed as a deep tree, and becomes one node. */
  private ExpressionSyntax connective(ConnectiveContext last) {
    Deque<ExpressionContext> operands = new ArrayDeque<>();
    ExpressionContext left = last;
    while (left instanceof ConnectiveContext link
        && link.operator.getType() == last.operator.getType()) {
      operands.push(link.expression(1));
      left = link.expression(0);
    }
    operands.push(left);
    SqlToken operator = tokens.at(last.operator);
    return new Operation(operator, operator.value(), all(List.copyOf(operands)));
  }

  /** {@code x < ALL (...)} is {@code NOT x >= ANY (...)}, also where there are NULLs. */
  private ExpressionSyntax quantified(QuantifiedContext test) {
    SqlToken written =
        test.operator == null ? tokens.first(test.comparator()) : tokens.at(test.operator);
    String symbol = written.is("like") ? "~~" : written.is("ilike") ? "~~*" : written.value();
    if (test.operator != null
        && (!MATCHES.contains(symbol) || (test.not != null && !written.isName()))) {
      throw written.unsupported("this operator before ANY or ALL", "use EXISTS");
    }
    boolean all = tokens.at(test.all).is("all");
    String operator = all == (test.not == null) ? opposite(symbol) : symbol;
    if (test.array == null) {
      return negatedIf(all, any(written, operator, test.expression(0), test.subquery(), null));
    }
    return negatedIf(
        all,
        new ExpressionSyntax.AnyOfArray(written, operator, of(test.expression(0)), of(test.array)));
  }

  private static String opposite(String operator) {
    return OPPOSITES.getOrDefault(
        operator, operator.startsWith("!") ? operator.substring(1) : "!" + operator);
  }

  private ExpressionSyntax any(
      SqlToken at,
      String operator,
      ExpressionContext left,
      @Nullable SubqueryContext query,
      @Nullable ExpressionsContext candidates) {
    return query == null
        ? new ExpressionSyntax.AnyOfList(at, operator, of(left), list(candidates))
        : new ExpressionSyntax.AnyOfQuery(at, operator, of(left), nested(query));
  }

  private ExpressionSyntax test(TestContext test) {
    SqlToken at = tokens.at(test.operator);
    List<ExpressionSyntax> operand = List.of(of(test.expression()));
    boolean negated = test.not != null || at.is("notnull");
    SqlToken what = test.test == null ? at : tokens.at(test.test);
    return what.is("true") || what.is("false")
        ? negatedIf(negated, new Operation(at, "is " + what.value(), operand))
        : new Operation(at, negated ? "is not null" : "is null", operand);
  }

  private ExpressionSyntax of(OperandContext operand) {
    return depth.below(
        1,
        tokens.first(operand),
        () ->
            switch (operand) {
              case PlainPrimaryContext plain -> primary(plain.primary());
              case InfixContext infix -> infix(infix);
              case AtTimeZoneContext at ->
                  FunctionCall.scalar(
                      tokens.at(at.operator).synthetic(SqlToken.Kind.WORD, "timezone"),
                      List.of(of(at.operand(1)), of(at.operand(0))));
              case QualifiedInfixContext infix -> qualifiedInfix(infix);
              case PrefixContext prefix -> prefix(tokens.at(prefix.operator), of(prefix.operand()));
              case PostfixCastContext cast ->
                  cast(tokens.at(cast.operator), of(cast.operand()), cast.type());
              case CollatedContext collated -> {
                TypeNameParser.skipCollation(tokens.cursor(collated.qualifiedName()));
                yield of(collated.operand());
              }
              case SliceContext slice -> slice(slice);
              case SubscriptContext subscript ->
                  new ExpressionSyntax.Subscript(
                      tokens.at(subscript.bracket),
                      subscripted(subscript.operand()),
                      of(subscript.expression()));
              default -> throw tokens.first(operand).syntaxError();
            });
  }

  /** To PostgreSQL, brackets straight after a slice are of a second dimension. */
  private ExpressionSyntax subscripted(OperandContext array) {
    if (array instanceof SliceContext slice) {
      throw tokens
          .at(slice.bracket)
          .unsupported("a slice of several dimensions", "put the first slice in parentheses");
    }
    return of(array);
  }

  private ExpressionSyntax slice(SliceContext slice) {
    SqlToken at = tokens.at(slice.bracket);
    IntFunction<ExpressionSyntax> index =
        n -> new ExpressionSyntax.Constant(at.synthetic(SqlToken.Kind.NUMBER, Integer.toString(n)));
    return new Operation(
        at,
        "[:]",
        List.of(
            subscripted(slice.operand()),
            optional(slice.lower).orElse(index.apply(1)),
            optional(slice.upper).orElse(index.apply(Integer.MAX_VALUE))));
  }

  /** A chain of {@code ||} is one node, however long. */
  private ExpressionSyntax infix(InfixContext last) {
    SqlToken operator = tokens.at(last.operator);
    Deque<OperandContext> operands = new ArrayDeque<>(List.of(last.operand(1)));
    OperandContext left = last.operand(0);
    while (operator.is("||")
        && left instanceof InfixContext link
        && tokens.at(link.operator).is("||")) {
      operands.push(link.operand(1));
      left = link.operand(0);
    }
    operands.push(left);
    String function = operator.is("^") ? "power" : operator.value();
    return new Operation(operator, function, operands.stream().map(this::of).toList());
  }

  /** {@code a OPERATOR(pg_catalog.~) b} is {@code a ~ b}. */
  private ExpressionSyntax qualifiedInfix(QualifiedInfixContext infix) {
    SqlToken operator = tokens.at(infix.operator);
    if (operator.kind() != SqlToken.Kind.SYMBOL) {
      throw operator.syntaxError("an operator");
    }
    ExpressionSyntax left = of(infix.operand(0));
    ExpressionSyntax right = of(infix.operand(1));
    return OPPOSITES.containsKey(operator.value())
        ? new ExpressionSyntax.Comparison(operator, operator.value(), left, right)
        : new Operation(
            operator, operator.is("^") ? "power" : operator.value(), List.of(left, right));
  }

  /**
   * A minus sign before a number becomes part of it. Otherwise the lowest INTEGER and BIGINT could
   * not be written.
   */
  private static ExpressionSyntax prefix(SqlToken operator, ExpressionSyntax operand) {
    if (operator.is("-")
        && operand instanceof ExpressionSyntax.Constant(SqlToken number)
        && number.kind() == SqlToken.Kind.NUMBER) {
      String digits = number.value();
      return new ExpressionSyntax.Constant(
          operator.synthetic(
              SqlToken.Kind.NUMBER, digits.startsWith("-") ? digits.substring(1) : "-" + digits));
    }
    return new Operation(operator, operator.value(), List.of(operand));
  }

  private ExpressionSyntax primary(PrimaryContext primary) {
    SqlToken first = tokens.first(primary);
    return switch (primary) {
      case ConstantContext _ -> new ExpressionSyntax.Constant(first);
      case ColumnContext column -> new ExpressionSyntax.ColumnName(parts(column.qualifiedName()));
      case CallContext call -> call(call);
      case ParenthesizedContext parenthesized -> {
        List<ExpressionSyntax> fields = list(parenthesized.expressions());
        ExpressionSyntax value =
            fields.size() == 1 ? fields.getFirst() : new ExpressionSyntax.Row(first, fields);
        yield parenthesized.field == null
            ? value
            : new ExpressionSyntax.FieldSelection(label(parenthesized.field), value);
      }
      case ExplicitRowContext row -> row(row.row());
      case CaseContext choice ->
          new ExpressionSyntax.Case(
              first,
              optional(choice.subject),
              all(choice.when),
              all(choice.then),
              optional(choice.otherwise));
      case CastContext cast when first.is("try_cast") ->
          new ExpressionSyntax.TryCast(first, of(cast.expression()), type(cast.type()));
      case CastContext cast -> cast(first, of(cast.expression()), cast.type());
      case TypedStringContext typed -> {
        SqlToken string = tokens.last(typed);
        ExpressionSyntax text = new ExpressionSyntax.Constant(string);
        SqlToken type = tokens.last(typed.type());
        // Only here is a CHAR without a length not a CHAR(1).
        yield type.is("char") || type.is("character")
            ? new ExpressionSyntax.Cast(string, text, CharacterType.BPCHAR)
            : cast(string, text, typed.type());
      }
      case IntervalContext interval ->
          new ExpressionSyntax.Cast(first, text(first, intervalText(interval)), DataType.INTERVAL);
      case ExistsContext exists -> new ExpressionSyntax.Exists(first, nested(exists.subquery()));
      case ScalarSubqueryContext scalar -> nested(scalar.subquery());
      case DefaultValueContext _ -> new ExpressionSyntax.Default(first);
      case SessionValueContext value ->
          SpecialCallSyntax.sessionValue(
              first,
              Optional.ofNullable(value.NUMBER()).map(places -> tokens.at(places.getSymbol())));

      case ExtractContext extract ->
          FunctionCall.scalar(
              first,
              List.of(
                  text(first, tokens.first(extract.label()).value()), of(extract.expression())));
      case PositionContext position ->
          FunctionCall.scalar(first, List.of(of(position.operand(1)), of(position.operand(0))));
      case SubstringContext substring -> substring(substring);
      case OverlayContext overlay ->
          FunctionCall.scalar(
              first, concat(list(overlay.expressions()), all(overlay.expression())));
      case TrimContext trim -> trim(trim);
      case ArrayContext array ->
          array.subquery() == null
              ? new ExpressionSyntax.ArrayOfList(first, list(array.expressions()))
              : new ExpressionSyntax.ArrayOfQuery(first, nested(array.subquery()));
      default -> throw first.syntaxError();
    };
  }

  private ExpressionSyntax call(CallContext call) {
    SqlToken name = functions.apply(call.functionName());
    List<ExpressionSyntax> arguments = new ArrayList<>();
    List<ArgumentContext> written =
        call.arguments() == null ? List.of() : call.arguments().argument();
    boolean isBuiltIn = BuiltInFunctions.exists(name.value());
    for (ArgumentContext argument : written) {
      ExpressionSyntax value = of(argument.expression());
      arguments.add(
          isBuiltIn || argument.getChildCount() == 1
              ? value
              : new ExpressionSyntax.Operation(
                  tokens.first(argument), FunctionCall.NAMED, List.of(value)));
    }
    if (isBuiltIn && written.stream().anyMatch(argument -> argument.getChildCount() > 1)) {
      if (written.stream().anyMatch(argument -> argument.getChildCount() == 1)) {
        throw name.unsupported("naming only some of these arguments", "name them all");
      }
      return SpecialCallSyntax.withNames(
          name, written.stream().map(tokens::first).toList(), arguments);
    }
    Optional<WindowSpecification> named =
        Optional.ofNullable(call.name())
            .map(tokens::first)
            .map(
                w ->
                    new WindowSpecification(
                        Optional.of(w), List.of(), List.of(), Optional.empty()));
    return new FunctionCall(
        name,
        call.qualifiedName() == null
            ? List.copyOf(arguments)
            : List.of(new ExpressionSyntax.WholeRow(parts(call.qualifiedName()))),
        call.star != null,
        call.quantifier() != null && tokens.first(call.quantifier()).is("distinct"),
        orderBy(call.sorted),
        Optional.ofNullable(call.sortItem()).map(this::sortItem),
        optional(call.filter),
        Optional.ofNullable(call.window()).map(this::window).or(() -> named),
        call.nullTreatment().stream().anyMatch(choice -> tokens.first(choice).is("ignore")));
  }

  private ExpressionSyntax substring(SubstringContext call) {
    SqlToken name = tokens.first(call);
    List<ExpressionSyntax> arguments = new ArrayList<>(list(call.expressions()));
    if (call.from != null || call.count != null) {
      ExpressionSyntax one =
          new ExpressionSyntax.Constant(name.synthetic(SqlToken.Kind.NUMBER, "1"));
      arguments.add(optional(call.from).orElse(one));
      optional(call.count).ifPresent(arguments::add);
    }
    return FunctionCall.scalar(name, List.copyOf(arguments));
  }

  /** {@code trim(LEADING 'x' FROM s)} is {@code ltrim(s, 'x')}. */
  private ExpressionSyntax trim(TrimContext call) {
    String function =
        switch (call.side == null ? "both" : tokens.at(call.side).value()) {
          case "leading" -> "ltrim";
          case "trailing" -> "rtrim";
          default -> "btrim";
        };
    return FunctionCall.scalar(
        tokens.first(call).synthetic(SqlToken.Kind.WORD, function),
        concat(list(call.text), list(call.first)));
  }

  /**
   * The text of {@code INTERVAL '1.5' DAY}. As in PostgreSQL, a unit after the string drops the
   * fraction, unless the unit is SECOND.
   */
  private String intervalText(IntervalContext interval) {
    String amount = tokens.at(interval.amount).value();
    if (interval.timeUnit().isEmpty()) {
      return amount;
    }
    SqlToken unit = tokens.first(interval.timeUnit(0));
    if (interval.to != null) {
      throw unit.unsupported("this form of INTERVAL", "write it as in '1 year 2 months 03:00'");
    }
    // After any longer text, the unit would decide how its numbers are read, and cut off the rest.
    boolean isDaysAndHours = unit.is("hour") && amount.matches("\\s*[+-]?\\d+\\s+[+-]?\\d+\\s*");
    if (!isDaysAndHours && !amount.matches("\\s*[+-]?\\s*\\d*\\.?\\d*\\s*")) {
      throw unit.unsupported(
          "a unit after anything but a number", "write it as in '1 year 2 months 03:00'");
    }
    return (unit.value().contains("second")
            ? amount
            : amount
                .replaceFirst("\\.\\d*\\s*$", "")
                .replaceFirst("^[\\s+-]*$", amount.contains(".") ? "0" : ""))
        + " "
        + unit.value();
  }

  private ExpressionSyntax cast(SqlToken at, ExpressionSyntax operand, TypeContext type) {
    return type.array != null || PgType.acceptCatalogType(tokens.cursor(type)).isPresent()
        ? new ExpressionSyntax.PgCast(at, operand, PgType.parse(tokens.cursor(type)))
        : new ExpressionSyntax.Cast(at, operand, type(type));
  }

  DataType type(TypeContext written) {
    TokenCursor cursor = tokens.cursor(written);
    DataType type = TypeNameParser.parse(cursor);
    cursor.expectEnd();
    return type;
  }

  private OrderByItem sortItem(SortItemContext item) {
    boolean descending = item.descending != null;
    boolean nullsFirst = item.nulls == null ? descending : tokens.at(item.nulls).is("first");
    return new OrderByItem(of(item.expression()), new SortDirection(descending, nullsFirst));
  }

  private FrameClause frame(FrameContext frame) {
    SqlToken unit = tokens.at(frame.unit);
    if (unit.is("groups") || frame.exclude != null) {
      SqlToken word = unit.is("groups") ? unit : tokens.at(frame.exclude);
      throw word.unsupported(word + " in a window frame");
    }
    List<FrameBound> bounds = frame.frameBound().stream().map(this::bound).toList();
    return new FrameClause(
        unit,
        unit.is("rows") ? WindowFrame.Unit.ROWS : WindowFrame.Unit.RANGE,
        bounds.getFirst(),
        bounds.size() == 2 ? bounds.getLast() : FrameBound.CURRENT_ROW);
  }

  private FrameBound bound(FrameBoundContext bound) {
    return bound.side == null
        ? FrameBound.CURRENT_ROW
        : new FrameBound(
            tokens.at(bound.side).is("preceding") ? -1 : 1,
            Optional.ofNullable(bound.operand()).map(this::of));
  }

  /**
   * Extra parentheses are left out of a subquery's text, which is used to recognize repeated
   * subqueries.
   */
  private ExpressionSyntax.NestedQuery nested(SubqueryContext subquery) {
    if (subquery.query().getChildCount() == 1
        && subquery.query().queryBody() instanceof NestedQueryContext inner) {
      return nested(inner.subquery());
    }
    return new ExpressionSyntax.NestedQuery(queries.apply(subquery.query()), tokens.of(subquery));
  }

  private List<ExpressionSyntax> all(List<ExpressionContext> expressions) {
    return expressions.stream().map(this::of).toList();
  }

  private static ExpressionSyntax text(SqlToken at, String text) {
    return new ExpressionSyntax.Constant(at.synthetic(SqlToken.Kind.STRING, text));
  }

  private static ExpressionSyntax negatedIf(boolean negated, ExpressionSyntax test) {
    return negated ? not(test.token(), test) : test;
  }

  private static ExpressionSyntax not(SqlToken at, ExpressionSyntax test) {
    return new Operation(at, "not", List.of(test));
  }

  private static List<ExpressionSyntax> concat(
      List<ExpressionSyntax> first, List<ExpressionSyntax> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
