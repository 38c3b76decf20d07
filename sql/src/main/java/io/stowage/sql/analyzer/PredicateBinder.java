package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.ParsedQuery;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.subquery.SubqueryPlaceholders;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.ExpressionSyntax.NestedQuery;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.ArrayTyping;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds comparisons, of values and of rows, and the expressions that take a list or a subquery. */
record PredicateBinder(ExpressionBinder expressions) {
  private static final int MAX_ORDERED_FIELDS = 100;

  BoundExpression comparison(ExpressionSyntax.Comparison comparison) {
    List<BoundExpression> left = row(comparison.left());
    List<BoundExpression> right =
        comparison.right() instanceof NestedQuery query
            ? onlyRow(query, left.size())
            : row(comparison.right());
    return compare(comparison.operator(), left, right);
  }

  BoundExpression anyOfList(ExpressionSyntax.AnyOfList any) {
    List<BoundExpression> left = row(any.left());
    if (left.size() == 1) {
      return anyOf(
          any.operator(),
          left.getFirst(),
          TypeCoercion.inList(
              left.getFirst(), expressions.bind(any.candidates()), this::readsNoRow));
    }
    return ScalarFunctionResolver.apply(
        "or", any.candidates().stream().map(c -> compare(any.operator(), left, row(c))).toList());
  }

  /** True of a subquery that is not correlated, of an outer column, and of {@code count(*)}. */
  private boolean readsNoRow(BoundExpression item) {
    NameScope scope = expressions.scope();
    return item.columns()
        .flatMap(subqueries()::reads)
        .allMatch(
            column ->
                scope.clause().aggregation().filter(it -> it.isOfConstants(column)).isPresent()
                    || (!scope.names().hasAnyOf(Set.of(column))
                        && scope.outwards().anyMatch(it -> it.names().hasAnyOf(Set.of(column)))));
  }

  BoundExpression anyOfArray(ExpressionSyntax.AnyOfArray any) {
    if (any.left() instanceof ExpressionSyntax.Row
        && any.array() instanceof ExpressionSyntax.ArrayOfList list
        && !list.elements().isEmpty()) {
      return anyOfList(
          new ExpressionSyntax.AnyOfList(any.token(), any.operator(), any.left(), list.elements()));
    }
    if (!(any.left() instanceof ExpressionSyntax.Row)
        && any.array() instanceof ExpressionSyntax.ArrayOfQuery array) {
      return anyOfQuery(
          new ExpressionSyntax.AnyOfQuery(any.token(), any.operator(), any.left(), array.query()));
    }
    BoundExpression left = expressions.bind(any.left());
    if (any.array() instanceof ExpressionSyntax.ArrayOfList list) {
      return anyOf(
          any.operator(), left, ArrayTyping.listedFor(left, expressions.bind(list.elements())));
    }
    BoundExpression array = expressions.bind(any.array());
    return ArrayTyping.candidates(array)
        .map(elements -> anyOf(any.operator(), left, elements))
        .orElseGet(
            () ->
                BoundExpression.of(
                    ArrayTyping.any(
                        array.value(),
                        element -> ScalarFunctionResolver.call(any.operator(), left, element))));
  }

  /** {@code ARRAY(SELECT ...)}, which keeps the order of its query. */
  BoundExpression arrayOf(NestedQuery written) {
    Function<BoundQuery, List<BoundExpression>> collected =
        query -> {
          requireWidth(query, 1, written.token());
          LogicalPlanBuilder rows = new LogicalPlanBuilder(expressions.context().ids, query.plan());
          GroupByPlanner all = new GroupByPlanner(rows, List.of());
          String name = CollectingAggregates.ARRAY_AGG;
          var call = new CollectingCall(name, query.fields(), Optional.empty());
          Expr array =
              AggregateFunctionResolver.apply(
                      name,
                      call.sortedAmong(List.of(call), query.order(), expressions.context().orders),
                      all.accumulator())
                  .value();
          all.finish();
          return List.of(
              BoundExpression.of(ArrayTyping.orEmpty(subqueries().scalar(rows.build(), array))));
        };
    return bindSubqueryOnce(written, "array", collected).getFirst();
  }

  private static BoundExpression anyOf(
      String operator, BoundExpression left, List<BoundExpression> elements) {
    if (elements.isEmpty()) {
      return BoundExpression.of(Literal.FALSE);
    }
    if (operator.equals("=")) {
      return ScalarFunctionResolver.apply(
          "in", Stream.concat(Stream.of(left), elements.stream()).toList());
    }
    return ScalarFunctionResolver.apply(
        "or",
        elements.stream()
            .map(element -> ScalarFunctionResolver.call(operator, left, element))
            .toList());
  }

  BoundExpression anyOfQuery(ExpressionSyntax.AnyOfQuery any) {
    List<BoundExpression> left = row(any.left());
    Function<BoundQuery, List<BoundExpression>> test =
        query -> {
          requireWidth(query, left.size(), any.token());
          return List.of(
              BoundExpression.of(
                  subqueries()
                      .any(
                          left,
                          query.relation(),
                          (a, b) -> compare(any.operator(), a, b).value())));
        };
    return bindSubqueryOnce(any.query(), List.of(any.operator(), left), test).getFirst();
  }

  BoundExpression exists(ExpressionSyntax.Exists exists) {
    return bindSubqueryOnce(
            exists.query(),
            "exists",
            query -> List.of(BoundExpression.of(subqueries().exists(query.plan()))))
        .getFirst();
  }

  /** The values in a subquery's only row. */
  List<BoundExpression> onlyRow(NestedQuery written, int width) {
    return bindSubqueryOnce(
        written,
        width,
        query -> {
          requireWidth(query, width, written.token());
          return query.fields().stream()
              .map(
                  field ->
                      field instanceof BoundExpression.Untyped
                          ? BoundExpression.of(field.value())
                          : field)
              .map(field -> field.map(value -> subqueries().scalar(query.plan(), value)))
              .toList();
        });
  }

  /**
   * Binds a subquery, or returns the earlier result if the same text has been used in the same way
   * in this scope.
   */
  private List<BoundExpression> bindSubqueryOnce(
      NestedQuery written, Object use, Function<BoundQuery, List<BoundExpression>> values) {
    NameScope scope = expressions.scope();
    List<?> key =
        List.of(use, written.tokens().stream().map(t -> Map.entry(t.kind(), t.value())).toList());
    List<BoundExpression> terms =
        scope.subqueries().getOrDefault(key, scope.subqueries().get(List.of(use, written.token())));
    if (terms == null) {
      int randomCalls = expressions.context().random.calls();
      terms =
          values.apply(
              expressions
                  .context()
                  .volatileReads
                  .subquery(
                      () -> new QueryBinder(expressions.context()).bind(written.query(), scope)));
      // Two subqueries with random values differ, although their texts do not.
      scope
          .subqueries()
          .put(
              expressions.context().random.calls() == randomCalls
                  ? key
                  : List.of(use, written.token()),
              terms);
    }
    return terms;
  }

  /** The fields of a row; any other value is a row of one. */
  private List<BoundExpression> row(ExpressionSyntax written) {
    return written instanceof ExpressionSyntax.Row row
        ? expressions.bind(row.fields())
        : List.of(expressions.bind(written));
  }

  private static BoundExpression compare(
      String operator, List<BoundExpression> left, List<BoundExpression> right) {
    if (left.size() != right.size()) {
      throw new StowageException(SqlState.SYNTAX_ERROR, "the rows differ in length");
    }
    BiFunction<String, Integer, BoundExpression> at =
        (test, i) -> ScalarFunctionResolver.call(test, left.get(i), right.get(i));
    int last = left.size() - 1;
    if (last == 0) {
      return at.apply(operator, 0);
    }
    if (!Set.of("<", "<=", ">", ">=").contains(operator)) {
      return ScalarFunctionResolver.apply(
          operator.equals("<>") ? "or" : "and",
          IntStream.rangeClosed(0, last).mapToObj(i -> at.apply(operator, i)).toList());
    }
    if (last >= MAX_ORDERED_FIELDS) {
      throw new StowageException(SqlState.STATEMENT_TOO_COMPLEX, ParsedQuery.TOO_DEEP);
    }
    // The first fields that differ decide.
    BoundExpression rest = at.apply(operator, last);
    for (int i = last - 1; i >= 0; i--) {
      rest =
          ScalarFunctionResolver.call(
              "or",
              at.apply(operator.substring(0, 1), i),
              ScalarFunctionResolver.call("and", at.apply("=", i), rest));
    }
    return rest;
  }

  private static void requireWidth(BoundQuery query, int width, SqlToken at) {
    if (query.fields().size() != width) {
      throw at.error(SqlState.SYNTAX_ERROR, "the subquery has the wrong number of columns");
    }
  }

  private SubqueryPlaceholders subqueries() {
    return expressions.context().subqueries;
  }
}
