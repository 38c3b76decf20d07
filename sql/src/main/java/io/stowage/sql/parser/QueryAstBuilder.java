package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Field;
import io.stowage.sql.lexer.AsOfClause;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.IcebergTableReference;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AliasContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.AllColumnsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ArgumentContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.DerivedSourceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FromItemContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FunctionNameContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.FunctionSourceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.JoinContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.LimitContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NamedSourceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NamesContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NestedQueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.NestedSourceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.OneColumnContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QualifiedNameContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QueryBodyContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.QueryContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SelectContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SelectItemContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SetOperationContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SourceContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.TypedAliasContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ValuesContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.WholeTableContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.WithContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.WithQueryContext;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.syntax.FromClauseItem.Alias;
import io.stowage.sql.syntax.FromClauseItem.JoinCriteria;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryBody.SetOperation;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.QueryExpression.WithQuery;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.typing.BuiltInFunctions;
import io.stowage.sql.typing.ScalarFunctionResolver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Builds the syntax tree of a query from its parse tree, and notes the tables that it names. */
final class QueryAstBuilder {
  private static final JoinCriteria ALL_PAIRS = new JoinCriteria.Using(List.of());

  private final AntlrTokenAdapter tokens;
  private final SyntaxDepthLimit depth = new SyntaxDepthLimit();
  private final ExpressionAstBuilder expressions;
  private final Map<String, String> tables = new TreeMap<>();
  private final WithQueryNames withNames = new WithQueryNames();
  private final boolean isStored;

  QueryAstBuilder(AntlrTokenAdapter tokens, boolean isStored) {
    this.tokens = tokens;
    this.isStored = isStored;
    this.expressions = new ExpressionAstBuilder(tokens, depth, this::query, this::functionName);
  }

  ExpressionAstBuilder expressions() {
    return expressions;
  }

  Map<String, String> tables() {
    return Collections.unmodifiableMap(tables);
  }

  QueryExpression query(QueryContext query) {
    List<WithQuery> declared = query.with() == null ? List.of() : with(query.with());
    QueryBody body = body(query.queryBody());
    List<OrderByItem> orderBy = expressions.orderBy(query.orderBy());
    Optional<ExpressionSyntax> limit = Optional.ofNullable(query.limit()).flatMap(this::limit);
    Optional<ExpressionSyntax> offset =
        Optional.ofNullable(query.offset()).map(clause -> expressions.of(clause.expression()));
    List<WithQuery> with = withNames.leave(declared);
    QueryExpression built = new QueryExpression(with, body, orderBy, limit, offset);
    if (!with.isEmpty()
        && query.queryBody() instanceof NestedQueryContext
        && built.body() instanceof QueryBody.ValuesList values) {
      // A WITH before an INSERT is put outside its query, whose VALUES get the columns' types.
      var bare =
          new QueryExpression(List.of(), values, List.of(), Optional.empty(), Optional.empty());
      return new QueryExpression(with, bare, built.orderBy(), built.limit(), built.offset());
    }
    return built.body() instanceof QueryExpression inner ? merged(built, inner) : built;
  }

  /** In {@code (SELECT a FROM t) ORDER BY b} the parentheses change nothing, as in PostgreSQL. */
  private static QueryExpression merged(QueryExpression outer, QueryExpression inner) {
    if ((!outer.with().isEmpty() && !inner.with().isEmpty())
        || (!outer.orderBy().isEmpty() && !inner.orderBy().isEmpty())
        || (outer.limit().isPresent() && inner.limit().isPresent())
        || (outer.offset().isPresent() && inner.offset().isPresent())) {
      return outer;
    }
    return new QueryExpression(
        outer.with().isEmpty() ? inner.with() : outer.with(),
        inner.body(),
        outer.orderBy().isEmpty() ? inner.orderBy() : outer.orderBy(),
        outer.limit().or(inner::limit),
        outer.offset().or(inner::offset));
  }

  List<WithQuery> with(WithContext with) {
    Optional<SqlToken> recursive = Optional.ofNullable(with.recursive).map(tokens::at);
    List<WithQueryContext> items = with.withQuery();
    return withNames.enter(
        items.stream().map(tokens::first).toList(),
        recursive.isPresent(),
        i ->
            new WithQuery(
                tokens.first(items.get(i)),
                names(items.get(i).names()),
                query(items.get(i).subquery().query()),
                recursive,
                false));
  }

  private Optional<ExpressionSyntax> limit(LimitContext limit) {
    if (limit.ties != null) {
      throw tokens.at(limit.ties).unsupported("WITH TIES", "filter on rank() instead");
    }
    return limit.fetch != null && limit.expression() == null
        ? Optional.of(
            new ExpressionSyntax.Constant(tokens.first(limit).synthetic(SqlToken.Kind.NUMBER, "1")))
        : expressions.optional(limit.expression());
  }

  private QueryBody body(QueryBodyContext body) {
    SqlToken first = tokens.first(body);
    return depth.below(
        1,
        first,
        () ->
            switch (body) {
              case SelectContext select -> select(select);
              case ValuesContext values ->
                  new QueryBody.ValuesList(
                      first, values.row().stream().map(expressions::row).toList());
              case WholeTableContext table ->
                  QueryBody.Select.all(first, Optional.of(named(table.qualifiedName(), null)));
              case NestedQueryContext nested -> {
                QueryExpression query = query(nested.subquery().query());
                yield query.isBare() ? query.body() : query;
              }
              case SetOperationContext operation -> setOperation(operation);
              default -> throw first.syntaxError();
            });
  }

  private QueryBody setOperation(SetOperationContext last) {
    SetOperation.Kind kind = kind(last);
    Deque<QueryBodyContext> inputs = new ArrayDeque<>();
    SetOperationContext link = last;
    inputs.push(link.queryBody(1));
    while (kind == SetOperation.Kind.UNION
        && link.queryBody(0) instanceof SetOperationContext earlier
        && kind(earlier) == kind
        && keepsRepeats(earlier) == keepsRepeats(last)) {
      link = earlier;
      inputs.push(link.queryBody(1));
    }
    inputs.push(link.queryBody(0));
    return new SetOperation(kind, keepsRepeats(last), inputs.stream().map(this::body).toList());
  }

  private SetOperation.Kind kind(SetOperationContext operation) {
    return SetOperation.Kind.valueOf(
        tokens.at(operation.operator).value().toUpperCase(Locale.ROOT));
  }

  private boolean keepsRepeats(SetOperationContext operation) {
    return operation.quantifier() != null && tokens.first(operation.quantifier()).is("all");
  }

  private QueryBody select(SelectContext select) {
    if (select.qualify().size() > 1) {
      throw tokens.first(select.qualify(1)).syntaxError();
    }
    return new QueryBody.Select(
        tokens.first(select),
        select.distinct != null && select.on == null,
        select.on == null ? List.of() : expressions.row(select.on).fields(),
        select.selectItem().stream().map(this::item).toList(),
        from(select.fromItem()),
        expressions.optional(select.where),
        Optional.ofNullable(select.groupBy())
            .map(
                clause ->
                    new GroupByAstBuilder(tokens, expressions).build(clause, select.selectItem())),
        expressions.optional(select.having),
        select.namedWindow().stream()
            .map(w -> new QueryBody.NamedWindow(tokens.first(w), expressions.window(w.window())))
            .toList(),
        select.qualify().stream().findAny().map(clause -> expressions.of(clause.expression())));
  }

  private SelectItem item(SelectItemContext item) {
    if (item instanceof OneColumnContext one) {
      if (one.label() == null && one.name() == null) {
        expressions.refuseUnitThatMayBeAlias(one.expression());
      }
      return new SelectItem.OneColumn(
          expressions.of(one.expression()),
          Optional.ofNullable(one.label())
              .map(expressions::label)
              .or(() -> Optional.ofNullable(one.name()).map(tokens::first)));
    }
    QualifiedNameContext qualifier = ((AllColumnsContext) item).qualifiedName();
    return new SelectItem.AllColumns(
        tokens.first(item), qualifier == null ? List.of() : expressions.parts(qualifier));
  }

  Optional<FromClauseItem> from(List<FromItemContext> items) {
    Optional<FromClauseItem> product = Optional.empty();
    for (FromItemContext item : items) {
      SqlToken at = tokens.first(item);
      FromClauseItem next = depth.below(items.size(), at, () -> fromItem(item));
      product =
          Optional.of(
              product.isEmpty()
                  ? next
                  : new FromClauseItem.JoinedTable(
                      at, JoinKind.INNER, product.get(), next, ALL_PAIRS));
    }
    return product;
  }

  private FromClauseItem fromItem(FromItemContext item) {
    List<JoinContext> joins = item.join();
    return depth.below(
        joins.size(),
        tokens.first(item),
        () -> {
          FromClauseItem joined = source(item.source());
          for (JoinContext join : joins) {
            joined = join(joined, join);
          }
          return joined;
        });
  }

  private FromClauseItem join(FromClauseItem left, JoinContext join) {
    JoinKind kind =
        join.joinKind() == null
            ? JoinKind.INNER
            : JoinKind.valueOf(tokens.first(join.joinKind()).value().toUpperCase(Locale.ROOT));
    FromClauseItem right =
        join.source() != null ? source(join.source()) : fromItem(join.fromItem());
    if (join.label() != null) {
      throw tokens
          .first(join.label())
          .unsupported("an alias for the columns of USING", "name them without one");
    }
    JoinCriteria criteria;
    if (join.expression() != null) {
      criteria = new JoinCriteria.On(expressions.of(join.expression()));
    } else {
      criteria =
          join.natural != null
              ? new JoinCriteria.Natural()
              : new JoinCriteria.Using(names(join.names()));
    }
    return new FromClauseItem.JoinedTable(
        tokens.first(join),
        kind,
        left,
        right,
        join.asof == null ? criteria : new JoinCriteria.Nearest(criteria));
  }

  private FromClauseItem source(SourceContext source) {
    return switch (source) {
      case NamedSourceContext table when table.pastPoint() != null -> past(table);
      case NamedSourceContext table -> named(table.qualifiedName(), table.alias());
      case DerivedSourceContext derived ->
          new FromClauseItem.DerivedTable(
              query(derived.subquery().query()), derived.lateral != null, alias(derived.alias()));
      case FunctionSourceContext call -> function(call);
      case NestedSourceContext nested -> {
        FromClauseItem join = fromItem(nested.fromItem());
        yield alias(nested.alias())
            .<FromClauseItem>map(a -> new FromClauseItem.AliasedJoin(join, a))
            .orElse(join);
      }
      default -> throw tokens.first(source).syntaxError();
    };
  }

  private FromClauseItem function(FunctionSourceContext call) {
    List<ExpressionSyntax> arguments = new ArrayList<>();
    List<FromClauseItem.NamedArgument> options = new ArrayList<>();
    for (var argument :
        call.arguments() == null ? List.<ArgumentContext>of() : call.arguments().argument()) {
      SqlToken function = tokens.last(call.functionName());
      if (argument.getChildCount() == 1) {
        FileFunctionArguments.checkUnnamed(function, arguments.size(), tokens.of(argument));
      } else {
        FileFunctionArguments.checkOption(function, tokens.first(argument));
      }
      ExpressionSyntax value = expressions.of(argument.expression());
      if (argument.getChildCount() == 1) {
        arguments.add(value);
      } else {
        options.add(new FromClauseItem.NamedArgument(tokens.first(argument), value));
      }
    }
    return new FromClauseItem.TableFunction(
        functionName(call.functionName()),
        List.copyOf(arguments),
        List.copyOf(options),
        call.typedAlias() == null ? alias(call.alias()) : aliasOf(call.typedAlias()),
        call.typedAlias() == null
            ? List.of()
            : call.typedAlias().typedName().stream()
                .map(
                    column ->
                        new Field(tokens.first(column).value(), expressions.type(column.type())))
                .toList(),
        call.ordinality != null);
  }

  private Optional<Alias> aliasOf(TypedAliasContext alias) {
    return Optional.ofNullable(alias.label())
        .map(expressions::label)
        .or(() -> Optional.ofNullable(alias.table).map(tokens::first))
        .map(name -> new Alias(name, List.of()));
  }

  private FromClauseItem past(NamedSourceContext source) {
    List<SqlToken> written = expressions.parts(source.qualifiedName());
    if (IcebergTableReference.of(written).isPresent()) {
      throw written
          .getFirst()
          .unsupported(
              "FOR ... AS OF on an Iceberg table", "use read_iceberg with as_of or snapshot_id");
    }
    if (written.size() == 1 && withNames.use(written.getFirst())) {
      throw written.getFirst().unsupported("FOR ... AS OF on a WITH query");
    }
    PastTableName past = AsOfClause.parse(tokens.cursor(source.pastPoint())).ofWritten(written);
    tables.put(past.toString(), past.toString());
    return new FromClauseItem.NamedTable(
        CanonicalTableName.standingFor(past, written.getFirst()),
        alias(source.alias()).or(() -> Optional.of(new Alias(written.getLast(), List.of()))));
  }

  /** One token for the whole name. It is noted like a table's, unless it is built in. */
  private SqlToken functionName(FunctionNameContext written) {
    SqlToken last = tokens.last(written);
    if (last.value().contains(".")) {
      throw ScalarFunctionResolver.missing(last);
    }
    String schema = written.label() == null ? "" : tokens.first(written).value();
    if (ObjectNames.isProvidedBySystem(schema + ".")) {
      return last;
    }
    SqlToken name =
        schema.isEmpty()
            ? last
            : last.synthetic(SqlToken.Kind.QUOTED_NAME, schema + "." + last.value());
    if (!BuiltInFunctions.exists(name.value())) {
      List<SqlToken> parts = CanonicalTableName.asFunction(name);
      tables.put(CanonicalTableName.spelling(parts), CanonicalTableName.of(parts));
    }
    return name;
  }

  private FromClauseItem named(QualifiedNameContext written, @Nullable AliasContext alias) {
    List<SqlToken> name = expressions.parts(written);
    Optional<IcebergTableReference> iceberg = IcebergTableReference.of(name);
    if (iceberg.isPresent()) {
      return FromClauseItem.TableFunction.reading(iceberg.get(), name.getLast(), alias(alias));
    }
    if (name.size() > 1 || !withNames.use(name.getFirst())) {
      tables.put(CanonicalTableName.spelling(name), CanonicalTableName.of(name));
    }
    return new FromClauseItem.NamedTable(name, alias(alias));
  }

  private Optional<Alias> alias(@Nullable AliasContext alias) {
    if (alias == null) {
      return Optional.empty();
    }
    if (alias.asof != null && !isStored && !tokens.hasQualifier("asof")) {
      // Either reading of "t ASOF JOIN u USING (k)" would silently give somebody the wrong rows.
      throw tokens
          .first(alias)
          .error(
              SqlState.SYNTAX_ERROR,
              "ASOF could be an alias here; for an ASOF join give its left table an alias, and otherwise write AS asof");
    }
    SqlToken name = alias.label() == null ? tokens.first(alias) : expressions.label(alias.label());
    return Optional.of(new Alias(name, names(alias.names())));
  }

  List<SqlToken> names(@Nullable NamesContext names) {
    return names == null ? List.of() : names.name().stream().map(tokens::first).toList();
  }
}
