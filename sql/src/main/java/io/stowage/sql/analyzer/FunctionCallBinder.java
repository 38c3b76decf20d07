package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.SortDirection;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.OrderedSetAggregatePlanner;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.WindowSpecification;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.DeclaredTypeCasts;
import io.stowage.sql.typing.JsonConstructors;
import io.stowage.sql.typing.RowFunctionResolver;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds one call of a scalar function, an aggregate or a window function. */
record FunctionCallBinder(ExpressionBinder expressions, ExpressionSyntax.FunctionCall call) {
  private static final String GROUPING = "grouping";
  private static final int MAX_GROUPING_ARGUMENTS = 31;
  private static final Set<String> TAKE_ROWS =
      SqlToken.words(
          "to_json to_jsonb row_to_json json_agg jsonb_agg json_object_agg jsonb_object_agg"
              + " json_build_object jsonb_build_object json_build_array jsonb_build_array");
  private static final Set<String> PICK_A_ROW =
      SqlToken.words("lag lead first_value last_value nth_value");

  BoundExpression bind() {
    String name = call.name();
    if (call.ignoresNulls() && !PICK_A_ROW.contains(name)) {
      throw error(SqlState.SYNTAX_ERROR, name + " takes no IGNORE NULLS");
    }
    if (!call.orderBy().isEmpty() && (!name.endsWith("_agg") || call.over().isPresent())) {
      throw call.token().unsupported("ORDER BY in this aggregate");
    }
    if (CollectingAggregates.exists(name)
        && !CollectingAggregates.isUnordered(name, call.arguments())) {
      throw error(
          SqlState.UNDEFINED_FUNCTION,
          name
              + (name.equals(CollectingAggregates.STRING_AGG)
                  ? " takes a value and a delimiter"
                  : " has the wrong number of arguments"));
    }
    if (WindowFunctionAnalyzer.needsWindow(name)
        && (call.over().isEmpty() || call.filter().isPresent())) {
      throw error(SqlState.SYNTAX_ERROR, name + " needs OVER, and takes no FILTER");
    }
    if (!AggregateFunctionResolver.exists(name) && !WindowFunctionAnalyzer.needsWindow(name)) {
      return scalar(name);
    }
    if (name.equals("count") ? call.arguments().isEmpty() && !call.star() : call.star()) {
      throw error(
          SqlState.UNDEFINED_FUNCTION, "count takes one argument or *, and nothing else takes *");
    }
    if (call.withinGroup().isPresent() && !AggregateFunctionResolver.isOrdered(name)) {
      throw error(SqlState.UNDEFINED_FUNCTION, name + " takes no WITHIN GROUP");
    }
    BoundExpression result = call.over().map(this::windowed).orElseGet(this::aggregate);
    return DeclaredTypeCasts.unmodified(result).map(TypeCoercion::undeclared);
  }

  private BoundExpression scalar(String name) {
    Optional<BoundExpression> sessionValue = expressions.context().sessionValue(name);
    Optional<SqlFunctionBinder> defined =
        SqlFunctionBinder.find(expressions.context(), call.token());
    boolean returnsRows = RowFunctionResolver.exists(name);
    if (defined.isEmpty()
        && !ScalarFunctionResolver.exists(name)
        && sessionValue.isEmpty()
        && !returnsRows
        && !name.equals(GROUPING)
        && !RandomValuePlanner.isRandom(name)) {
      throw ScalarFunctionResolver.missing(call.token());
    }
    if (call.distinct()) {
      throw error(SqlState.SYNTAX_ERROR, name + " is not an aggregate, and takes no DISTINCT");
    }
    if (call.star()
        || call.over().isPresent()
        || call.filter().isPresent()
        || call.withinGroup().isPresent()) {
      throw error(SqlState.UNDEFINED_FUNCTION, "there is no aggregate " + name);
    }
    if (defined.isPresent()) {
      return defined.get().value(call.token(), call.arguments(), expressions);
    }
    if (RandomValuePlanner.isRandom(name) && call.arguments().isEmpty()) {
      return expressions.context().random.call(call.token(), expressions.scope());
    }
    if (name.equals(GROUPING)) {
      return grouping();
    }
    List<BoundExpression> arguments =
        arguments(name.equals("coalesce") ? expressions.in(clause().withinChoice()) : expressions);
    if (returnsRows) {
      return rowFunctions().call(call.token(), arguments, Optional.empty());
    }
    return sessionValue
        .filter(_ -> arguments.isEmpty())
        .orElseGet(() -> expressions.call(name, arguments));
  }

  /** {@code (jsonb_each(doc)).key}. */
  BoundExpression field(SqlToken name) {
    return rowFunctions().call(call.token(), arguments(expressions), Optional.of(name));
  }

  private SelectListRowFunctions rowFunctions() {
    return clause()
        .rowFunctions()
        .orElseThrow(
            () ->
                call.token()
                    .unsupported(call.name() + " here", "it returns rows, so put it in FROM"));
  }

  private BoundExpression grouping() {
    List<BoundExpression> arguments = arguments(ofOneRow());
    if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENTS) {
      throw error(
          SqlState.SYNTAX_ERROR,
          "GROUPING takes from 1 to %d arguments".formatted(MAX_GROUPING_ARGUMENTS));
    }
    return aggregation(arguments.stream().flatMap(BoundExpression::columns))
        .groupingFunction(arguments);
  }

  private BoundExpression aggregate() {
    if (call.distinct() && AggregateFunctionResolver.isOrdered(call.name())) {
      throw call.token().unsupported("DISTINCT in " + call.name());
    }
    List<BoundExpression> arguments = new ArrayList<>(arguments(ofOneRow()));
    call.withinGroup()
        .ifPresent(
            item ->
                arguments.addAll(
                    OrderedSetAggregatePlanner.sortedBy(
                        ofOneRow().bind(item.key()), item.direction())));
    if (CollectingAggregates.exists(call.name())) {
      arguments.addAll(sortKeys(List.copyOf(arguments)));
    }
    Optional<Expr> filter = call.filter().map(ofOneRow()::condition);
    Stream<Column> read =
        Stream.concat(
            arguments.stream().flatMap(BoundExpression::columns),
            filter.stream().flatMap(Expr::columns));
    return aggregation(read).aggregate(call.name(), arguments, call.distinct(), filter);
  }

  /**
   * As in PostgreSQL, DISTINCT also sorts by the value, and allows no key that could split
   * duplicates.
   */
  private List<BoundExpression> sortKeys(List<BoundExpression> arguments) {
    List<BoundExpression> keys = new ArrayList<>();
    for (OrderByItem item : call.orderBy()) {
      BoundExpression key = ofOneRow().bind(item.key());
      if (call.distinct() && !arguments.contains(key)) {
        throw error(
            SqlState.INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in the argument list");
      }
      keys.add(CollectingAggregates.sortKey(key, item.direction()));
    }
    if (call.distinct()) {
      keys.add(CollectingAggregates.sortKey(arguments.getFirst(), SortDirection.ASC));
    }
    return keys;
  }

  /**
   * Finds the query that an aggregate belongs to: the innermost one whose columns it reads, or the
   * query in which it stands if it reads none. So {@code SELECT (SELECT max(a.v)) FROM a}
   * aggregates the outer query, and returns one row.
   */
  private AggregationAnalyzer aggregation(Stream<Column> read) {
    Set<Column> columns =
        read.flatMap(expressions.context().subqueries::reads).collect(Collectors.toSet());
    Predicate<NameScope> aggregates =
        each ->
            each.clause().aggregation().filter(other -> other.computesAnyOf(columns)).isPresent();
    NameScope scope =
        expressions
            .scope()
            .outwards()
            .filter(each -> !each.clause().name().equals(SqlFunctionBinder.CLAUSE))
            .filter(aggregates.or(each -> each.names().hasAnyOf(columns)))
            .findFirst()
            .orElse(expressions.scope());
    if (aggregates.test(scope)) {
      throw error(SqlState.GROUPING_ERROR, "an aggregate is not allowed in another aggregate");
    }
    ClauseContext owner = scope.clause();
    return owner
        .aggregation()
        .orElseThrow(
            () -> error(SqlState.GROUPING_ERROR, "an aggregate is not allowed in " + owner.name()));
  }

  /** Aggregates ignore NULLs, so a FILTER is a CASE around the argument. */
  private BoundExpression windowed(WindowSpecification window) {
    WindowFunctionAnalyzer windows =
        clause()
            .windows()
            .orElseThrow(
                () ->
                    error(
                        SqlState.WINDOWING_ERROR,
                        "a window function is not allowed in " + clause().name()));
    if (AggregateFunctionResolver.isOrdered(call.name())) {
      throw call.token().unsupported(call.name() + " over a window");
    }
    if (call.distinct()) {
      throw call.token().unsupported("DISTINCT in a window function");
    }
    ExpressionBinder within = expressions.in(clause().withinWindow());
    List<BoundExpression> arguments = arguments(within);
    if (call.filter().isPresent()) {
      BoundExpression filter = BoundExpression.of(within.condition(call.filter().get()));
      arguments =
          CollectingAggregates.mindsNulls(call.name())
              ? Stream.concat(arguments.stream(), Stream.of(filter)).toList()
              : (call.star() ? List.of(BoundExpression.of(Literal.TRUE)) : arguments)
                  .stream()
                      .map(
                          value ->
                              ScalarFunctionResolver.call(
                                  "case", filter, value, BoundExpression.Untyped.NULL))
                      .toList();
    }
    return windows.call(call.name(), arguments, window, call.ignoresNulls(), within);
  }

  /** Counting is all that can be done with a row. It counts even if all its fields are NULL. */
  private Optional<Expr> countedRow(ExpressionBinder binder, ExpressionSyntax written) {
    Function<List<BoundExpression>, Expr> value =
        fields ->
            call.distinct() && !fields.isEmpty()
                ? AggregateFunctionResolver.rowKey(fields)
                : Literal.TRUE;
    if (written instanceof ExpressionSyntax.Row row) {
      return Optional.of(value.apply(binder.bind(row.fields())));
    }
    return binder
        .scope()
        .wholeRow(written)
        .map(
            source ->
                ConditionalFunctionResolver.when(
                    binder.context().wholeRows.markerOf(source.name()),
                    value.apply(
                        source.wholeRow().stream()
                            .map(FromClauseNamespace.VisibleColumn::value)
                            .toList())));
  }

  /** The json of an argument that is a row, or names a table of FROM. */
  private static Optional<BoundExpression> wholeRow(
      ExpressionSyntax argument, ExpressionBinder binder) {
    return switch (argument) {
      case ExpressionSyntax.Row row ->
          Optional.of(
              JsonConstructors.ofRow(
                  IntStream.rangeClosed(1, row.fields().size()).mapToObj(i -> "f" + i).toList(),
                  binder.bind(row.fields())));
      case ExpressionSyntax.ColumnName name when name.parts().size() == 1 ->
          binder.scope().rowAsJson(name.token(), binder.context().wholeRows);
      case ExpressionSyntax.WholeRow row ->
          binder.scope().rowAsJson(row.table().getLast(), binder.context().wholeRows);
      default -> Optional.empty();
    };
  }

  private List<BoundExpression> arguments(ExpressionBinder binder) {
    if (TAKE_ROWS.contains(call.name())) {
      return call.arguments().stream()
          .map(argument -> wholeRow(argument, binder).orElseGet(() -> binder.bind(argument)))
          .toList();
    }
    if (call.name().equals("count") && call.arguments().size() == 1) {
      Optional<Expr> row = countedRow(binder, call.arguments().getFirst());
      if (row.isPresent()) {
        return List.of(BoundExpression.of(row.get()));
      }
    }
    return binder.context().constants.inlinedFor(call.name(), binder.bind(call.arguments()));
  }

  private ExpressionBinder ofOneRow() {
    return expressions.in(ClauseContext.plain("another aggregate"));
  }

  private ClauseContext clause() {
    return expressions.scope().clause();
  }

  private SqlTextException error(SqlState state, String message) {
    return call.token().error(state, message);
  }
}
