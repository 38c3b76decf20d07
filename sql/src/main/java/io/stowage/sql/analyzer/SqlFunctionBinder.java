package io.stowage.sql.analyzer;

import com.google.common.collect.Streams;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.FunctionDeclaration;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.BuiltInFunctions;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.ExampleConstants;
import io.stowage.sql.typing.RowFunctionResolver;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts the body of a function in SQL in the place of one call. One that is only an expression
 * becomes that expression, and any other a subquery, which is correlated if an argument reads a
 * column.
 */
public final class SqlFunctionBinder {
  /** The name of the clause whose scope has the parameters. */
  static final String CLAUSE = "a function";

  private final StatementBindingContext context;
  private final View function;
  private final FunctionDeclaration declared;

  private SqlFunctionBinder(StatementBindingContext context, View function) {
    this.context = context;
    this.function = function;
    declared = FunctionDeclaration.parse(TokenCursor.of(function.query()));
    context.ids.budget().spendOnView(function.query().length(), declared.body().size());
  }

  static Optional<SqlFunctionBinder> find(StatementBindingContext context, SqlToken call) {
    if (BuiltInFunctions.exists(call.value())) {
      return Optional.empty();
    }
    List<SqlToken> parts = CanonicalTableName.asFunction(call);
    Optional<String> name =
        context.expanding.isEmpty()
            ? Optional.of(CanonicalTableName.of(parts))
            : context.expanding.getFirst().inputs().stream()
                .filter(input -> input.written().equals(CanonicalTableName.spelling(parts)))
                .map(View.Input::relation)
                .findAny();
    if (context.expanding.size() == RelationBinder.MOST_NESTED_VIEWS
        || context.expanding.stream().anyMatch(outer -> name.equals(Optional.of(outer.name())))) {
      throw call.unsupported(
          "a function that calls itself, or is nested so deeply,", "use WITH RECURSIVE");
    }
    return name.filter(context::mayRead)
        .flatMap(context.environment.tables()::findView)
        .filter(View::isFunction)
        .map(function -> new SqlFunctionBinder(context, function));
  }

  /** Throws if a new function's body or defaults do not fit its declaration. */
  public static void check(View function, BindingEnvironment environment) {
    var binder =
        new SqlFunctionBinder(
            new StatementBindingContext(environment, NameResolution.PUBLIC), function);
    List<BoundExpression> arguments = new ArrayList<>();
    for (FunctionDeclaration.Parameter parameter : binder.declared.parameters()) {
      var _ = binder.defaultOf(parameter);
      arguments.add(TypeCoercion.cast(BoundExpression.Untyped.NULL, parameter.type()));
    }
    var _ =
        ExampleConstants.describing(
            () -> binder.within(() -> binder.query(binder.tree(), arguments)));
  }

  /** {@code $n} in a body. */
  static BoundExpression parameter(SqlToken number, NameScope scope) {
    SqlToken name = number.synthetic(SqlToken.Kind.QUOTED_NAME, "$" + number.value());
    return scope
        .outwards()
        .filter(each -> each.clause().name().equals(CLAUSE))
        .flatMap(each -> each.names().column(name).stream())
        .findFirst()
        .orElseThrow(
            () ->
                number.error(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + name.value()))
        .value();
  }

  /** A call in an expression. Like a subquery it is bound once, so that GROUP BY recognizes it. */
  BoundExpression value(SqlToken call, List<ExpressionSyntax> written, ExpressionBinder caller) {
    if (declared.returnsSet() || declared.results().size() != 1) {
      throw call.unsupported(call.value() + " here", "it returns rows, so put it in FROM");
    }
    List<BoundExpression> arguments = arguments(call, written, caller);
    Map<List<?>, List<BoundExpression>> bound = caller.scope().subqueries();
    List<?> sameCall = List.of(function.name(), arguments);
    List<?> thisCall = List.of(function.name(), call);
    List<BoundExpression> known = bound.getOrDefault(sameCall, bound.get(thisCall));
    if (known != null) {
      return known.getFirst();
    }
    int randomCalls = context.random.calls();
    // An argument takes its place only afterwards, so that no subquery computes it for its own
    // rows.
    Map<Column, Expr> standIns = new HashMap<>();
    List<BoundExpression> parameters =
        arguments.stream().map(argument -> standIn(argument, standIns)).toList();
    boolean isPerRow =
        caller.scope().outwards().anyMatch(each -> !each.names().columns().isEmpty());
    BoundExpression value =
        repeatedly(() -> value(parameters, isPerRow)).map(result -> substitute(result, standIns));
    bound.put(context.random.calls() == randomCalls ? sameCall : thisCall, List.of(value));
    return value;
  }

  private BoundExpression standIn(BoundExpression argument, Map<Column, Expr> standIns) {
    return argument.isConstant()
        ? argument
        : argument.map(
            value -> {
              Column column = context.ids.fresh("argument", value.type());
              standIns.put(column, value);
              return column;
            });
  }

  private Expr substitute(Expr expr, Map<Column, Expr> standIns) {
    return ScalarFunctionResolver.foldIfConstant(
        expr.substitute(
            column ->
                Optional.ofNullable(standIns.get(column))
                    .orElseGet(
                        () ->
                            context.subqueries.mapArguments(
                                column, argument -> substitute(argument, standIns)))));
  }

  private BoundExpression value(List<BoundExpression> arguments, boolean isPerRow) {
    QueryExpression tree = tree();
    BoundExpression value =
        onlyExpression(tree)
            .map(
                expression ->
                    result(
                        new ExpressionBinder(context, scope(arguments)).bind(expression),
                        declared.results().getFirst()))
            .orElseGet(() -> ofFirstRow(tree, arguments, isPerRow));
    for (Expr test : strictness(arguments)) {
      value = value.map(result -> ConditionalFunctionResolver.when(test, result));
    }
    return value;
  }

  private BoundExpression ofFirstRow(
      QueryExpression tree, List<BoundExpression> arguments, boolean isPerRow) {
    int randomCalls = context.random.calls();
    BoundQuery query = query(tree, arguments);
    if (isPerRow
        && context.random.calls() > randomCalls
        && context.subqueries.freeColumns(query.plan()).isEmpty()) {
      throw declared
          .body()
          .getFirst()
          .unsupported(
              "a query with random values that reads no column of the caller", "pass it one");
    }
    return query.fields().getFirst().map(value -> context.subqueries.scalar(query.plan(), value));
  }

  private Optional<ExpressionSyntax> onlyExpression(QueryExpression tree) {
    List<SqlToken> tokens = declared.body();
    boolean hasSubquery = tokens.stream().skip(1).anyMatch(token -> token.is("select"));
    boolean needsQuery =
        IntStream.range(1, tokens.size())
            .filter(i -> tokens.get(i).is("("))
            .mapToObj(i -> tokens.get(i - 1).value())
            .anyMatch(
                name ->
                    AggregateFunctionResolver.exists(name)
                        || RowFunctionResolver.exists(name)
                        || name.equals("over")
                        || (hasSubquery && RandomValuePlanner.isRandom(name)));
    return !needsQuery
            && tree.isBare()
            && tree.body() instanceof QueryBody.Select select
            && select.from().isEmpty()
            && select.where().isEmpty()
            && select.having().isEmpty()
            && select.items().size() == 1
            && select.items().getFirst() instanceof SelectItem.OneColumn item
        ? Optional.of(item.value())
        : Optional.empty();
  }

  /**
   * A call in FROM. If its caller knows other columns than its rows have now, {@code onPresent} is
   * given the same rows with those.
   */
  BoundQuery rows(
      FromClauseItem.TableFunction call, NameScope scope, Consumer<BoundQuery> onPresent) {
    List<ExpressionSyntax> written = new ArrayList<>(call.arguments());
    call.options()
        .forEach(
            option ->
                written.add(
                    new ExpressionSyntax.Operation(
                        option.name(),
                        ExpressionSyntax.FunctionCall.NAMED,
                        List.of(option.value()))));
    int randomCalls = context.random.calls();
    List<BoundExpression> arguments =
        context.constants.inlinedFor(
            call.name().value(),
            arguments(call.name(), written, new ExpressionBinder(context, scope)));
    if (context.random.calls() > randomCalls
        && !arguments.stream().allMatch(BoundExpression::isConstant)) {
      throw call.name().unsupported("a random argument here", "compute it in a subquery");
    }
    Supplier<BoundQuery> body = () -> query(tree(), arguments);
    BoundQuery present =
        arguments.stream().allMatch(BoundExpression::isConstant) ? within(body) : repeatedly(body);
    BoundQuery known =
        new RelationBinder(context)
            .asKnownToCaller(
                CanonicalTableName.asFunction(call.name()),
                declared.tableOfRows(function),
                present);
    if (known.names().equals(present.names()) && known.fields().equals(present.fields())) {
      return rows(call, scope, arguments, known);
    }
    BoundQuery both =
        rows(
            call,
            scope,
            arguments,
            new BoundQuery(
                known.plan(),
                Stream.concat(known.names().stream(), present.names().stream()).toList(),
                Stream.concat(known.fields().stream(), present.fields().stream()).toList(),
                known.order(),
                true));
    int width = known.fields().size();
    onPresent.accept(without(both, 0, width));
    return without(both, width, width + present.fields().size());
  }

  private static BoundQuery without(BoundQuery query, int from, int to) {
    List<String> names = new ArrayList<>(query.names());
    List<BoundExpression> fields = new ArrayList<>(query.fields());
    names.subList(from, to).clear();
    fields.subList(from, to).clear();
    return new BoundQuery(query.plan(), names, fields, query.order(), true);
  }

  private BoundQuery rows(
      FromClauseItem.TableFunction call,
      NameScope scope,
      List<BoundExpression> arguments,
      BoundQuery query) {
    LogicalPlanBuilder rows =
        new LogicalPlanBuilder(context.ids, query.plan()).filter(strictness(arguments));
    List<BoundExpression> fields = new ArrayList<>(query.fields());
    if (!declared.returnsSet()) {
      FromClauseBinder.BoundFrom row =
          new FromClauseBinder(context, scope)
              .source(query.withPlan(rows.build()), Optional.empty());
      fields =
          new ArrayList<>(
              row.names().columns().stream()
                  .map(FromClauseNamespace.VisibleColumn::value)
                  .toList());
      rows =
          new LogicalPlanBuilder(context.ids, LogicalPlanBuilder.oneRow())
              .join(JoinKind.LEFT, row.plan(), List.of());
    }
    String own =
        call.alias()
            .map(alias -> alias.name().value())
            .orElse(ObjectNames.localName(call.name().value()));
    List<String> names = new ArrayList<>(query.names());
    names.replaceAll(name -> name.isEmpty() ? own : name);
    if (call.withOrdinality()) {
      fields.add(
          BoundExpression.of(
              rows.column(
                  WindowPlanner.rowNumber(rows, List.of(), context.orders.read(query.order())))));
      names.add("ordinality");
    }
    return new BoundQuery(rows.build(), names, fields, query.order(), true);
  }

  /** The body's rows, with the declared names and types. */
  private BoundQuery query(QueryExpression tree, List<BoundExpression> arguments) {
    BoundQuery query =
        new QueryBinder(context)
            .bind(declared.returnsSet() ? tree : firstRowOf(tree), scope(arguments));
    List<Field> results = declared.results();
    Optional<String> rowsOf = declared.tableOfRows(function);
    if (rowsOf.isPresent()) {
      BoundQuery table = new RelationBinder(context).bind(rowsOf.get());
      results =
          Streams.zip(
                  table.names().stream(),
                  table.fields().stream(),
                  (name, field) -> new Field(name, field.value().type()))
              .toList();
    }
    if (results.size() != query.fields().size()) {
      throw mismatch("%d columns".formatted(results.size()), query.fields().size());
    }
    return new BoundQuery(
        query.plan(),
        results.stream().map(Field::name).toList(),
        Streams.zip(query.fields().stream(), results.stream(), this::result).toList(),
        query.order(),
        true);
  }

  private QueryExpression firstRowOf(QueryExpression tree) {
    SqlToken at = declared.body().getFirst();
    ExpressionSyntax one = new ExpressionSyntax.Constant(at.synthetic(SqlToken.Kind.NUMBER, "1"));
    ExpressionSyntax limit =
        tree.limit()
            .<ExpressionSyntax>map(
                own ->
                    ExpressionSyntax.FunctionCall.scalar(
                        at.synthetic(SqlToken.Kind.WORD, "least"), List.of(own, one)))
            .orElse(one);
    return new QueryExpression(
        tree.with(), tree.body(), tree.orderBy(), Optional.of(limit), tree.offset());
  }

  private BoundExpression result(BoundExpression value, Field result) {
    if (!(value instanceof BoundExpression.Untyped)
        && !TypeCoercion.isAssignable(value.value().type(), result.type())) {
      throw mismatch(result.type(), value.value().type());
    }
    return TypeCoercion.cast(value, result.type());
  }

  private SqlTextException mismatch(Object expected, Object actual) {
    return declared
        .body()
        .getFirst()
        .error(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "it is declared to return %s, but its query has %s".formatted(expected, actual));
  }

  private List<Expr> strictness(List<BoundExpression> arguments) {
    return arguments.stream()
        .filter(_ -> declared.words().contains("strict"))
        .<Expr>map(argument -> FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, argument.value()))
        .toList();
  }

  /** One for each parameter, in its type. */
  private List<BoundExpression> arguments(
      SqlToken call, List<ExpressionSyntax> written, ExpressionBinder caller) {
    List<String> names =
        declared.parameters().stream().map(FunctionDeclaration.Parameter::name).toList();
    Map<Integer, BoundExpression> given = new HashMap<>();
    for (ExpressionSyntax argument : written) {
      Optional<ExpressionSyntax.Operation> named = ExpressionSyntax.FunctionCall.named(argument);
      int position = named.map(it -> names.indexOf(it.token().value())).orElse(given.size());
      BoundExpression value =
          caller.bind(named.map(it -> it.operands().getFirst()).orElse(argument));
      if (position < 0
          || position >= names.size()
          || given.containsKey(position)
          || !widensTo(value, declared.parameters().get(position).type())) {
        throw noSuchCall(call);
      }
      given.put(position, TypeCoercion.cast(value, declared.parameters().get(position).type()));
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            i ->
                Optional.ofNullable(given.get(i))
                    .or(() -> defaultOf(declared.parameters().get(i)))
                    .orElseThrow(() -> noSuchCall(call)))
        .toList();
  }

  /** Whether PostgreSQL would convert it without being asked to. */
  private static boolean widensTo(BoundExpression value, DataType type) {
    if (value instanceof BoundExpression.Untyped) {
      return true;
    }
    BoundExpression example = TypeCoercion.cast(BoundExpression.Untyped.NULL, type);
    try {
      DataType common = TypeCoercion.unify(List.of(example, value)).getFirst().type();
      return PgType.of(common).base().category() == 'S'
          || PgType.of(common).oid() == PgType.of(example.value().type()).oid();
    } catch (StowageException _) {
      return false;
    }
  }

  private SqlTextException noSuchCall(SqlToken call) {
    return call.error(
        SqlState.UNDEFINED_FUNCTION,
        "these arguments do not fit %s(%s)".formatted(call.value(), declared.parameterList()));
  }

  private Optional<BoundExpression> defaultOf(FunctionDeclaration.Parameter parameter) {
    return parameter
        .byDefault()
        .map(sql -> within(() -> TypeCoercion.cast(bindDefault(sql.tree()), parameter.type())));
  }

  private BoundExpression bindDefault(ExpressionSyntax value) {
    try {
      return context.withLiteralsIn(
          creatorsZone(), () -> new ExpressionBinder(context, NameScope.outermost()).bind(value));
    } catch (SqlTextException e) {
      throw e.state() == SqlState.UNDEFINED_FUNCTION
          ? declared
              .name()
              .getLast()
              .error(
                  e.state(),
                  e.getMessage() + "; a parameter's DEFAULT can use only built-in functions")
          : e;
    }
  }

  /** A parameter goes by its name, alone or after the function's, and by its number. */
  private NameScope scope(List<BoundExpression> arguments) {
    List<String> names =
        Stream.concat(
                declared.parameters().stream().map(FunctionDeclaration.Parameter::name),
                IntStream.rangeClosed(1, arguments.size()).mapToObj(number -> "$" + number))
            .toList();
    return NameScope.outermost()
        .nested(
            FromClauseNamespace.of(
                Optional.of(declared.name().getLast()),
                names,
                Collections.nCopies(2, arguments).stream().flatMap(List::stream).toList()),
            ClauseContext.plain(CLAUSE));
  }

  private QueryExpression tree() {
    return ParsedQuery.parseStored(declared.body()).tree();
  }

  private SqlTimeZone creatorsZone() {
    return SqlTimeZone.ofSetting(function.timeZone());
  }

  /** Binds the body of a call that PostgreSQL may make for each row. */
  private <T> T repeatedly(Supplier<T> work) {
    return declared.volatility().equals("volatile")
        ? context.volatileReads.within(function, () -> within(work))
        : within(work);
  }

  /** As in PostgreSQL, a body that is a string is read anew by each caller. */
  private <T> T within(Supplier<T> work) {
    SqlTimeZone zone = declared.isQuoted() ? SqlTimeZone.current() : creatorsZone();
    context.expanding.push(function);
    try {
      return context.withLiteralsIn(zone, () -> declared.locateErrors(work));
    } finally {
      context.expanding.pop();
    }
  }
}
