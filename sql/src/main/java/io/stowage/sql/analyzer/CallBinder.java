package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.build.OrderedAggregate;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.WindowSpecification;
import io.stowage.sql.text.PositionedException;
import io.stowage.sql.typing.Aggregates;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds one call of a scalar function, an aggregate or a window function. */
record CallBinder(ExpressionBinder expressions, Expression.FunctionCall call) {
  private static final String GROUPING = "grouping";
  private static final int MAX_GROUPING_ARGUMENTS = 31;

  Term bind() {
    String name = call.name();
    if (WindowCalls.needsWindow(name) && (call.over().isEmpty() || call.filter().isPresent())) {
      throw error(SqlState.SYNTAX_ERROR, name + " needs OVER, and takes no FILTER");
    }
    if (!Aggregates.exists(name) && !WindowCalls.needsWindow(name)) {
      return scalar(name);
    }
    if (name.equals("count") ? call.arguments().isEmpty() && !call.star() : call.star()) {
      throw error(
          SqlState.UNDEFINED_FUNCTION, "count takes one argument or *, and nothing else takes *");
    }
    if (call.withinGroup().isPresent() && !Aggregates.isOrdered(name)) {
      throw error(SqlState.UNDEFINED_FUNCTION, name + " takes no WITHIN GROUP");
    }
    return call.over().map(this::windowed).orElseGet(this::aggregate);
  }

  private Term scalar(String name) {
    Optional<Term> sessionValue = expressions.context().environment.sessionValue(name);
    boolean isSeries = name.equals(SelectedSeries.FUNCTION);
    if (!Functions.exists(name) && sessionValue.isEmpty() && !isSeries && !name.equals(GROUPING)) {
      throw Functions.missing(call.token());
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
    if (name.equals(GROUPING)) {
      return grouping();
    }
    List<Term> arguments = arguments(expressions);
    if (isSeries) {
      return clause()
          .series()
          .orElseThrow(() -> call.token().unsupported("generate_series here", "put it in FROM"))
          .call(call.token(), arguments);
    }
    return sessionValue
        .filter(_ -> arguments.isEmpty())
        .orElseGet(() -> Functions.apply(name, arguments));
  }

  private Term grouping() {
    List<Term> arguments = arguments(ofOneRow());
    if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENTS) {
      throw error(
          SqlState.SYNTAX_ERROR,
          "GROUPING takes from 1 to %d arguments".formatted(MAX_GROUPING_ARGUMENTS));
    }
    return aggregation(arguments.stream().flatMap(Term::columns)).missingKeys(arguments);
  }

  private Term aggregate() {
    if (call.distinct() && Aggregates.isOrdered(call.name())) {
      throw call.token().unsupported("DISTINCT in " + call.name());
    }
    List<Term> arguments = new ArrayList<>(arguments(ofOneRow()));
    call.withinGroup()
        .ifPresent(
            item ->
                arguments.addAll(
                    OrderedAggregate.sortedBy(ofOneRow().bind(item.key()), item.direction())));
    Optional<Expr> filter = call.filter().map(ofOneRow()::condition);
    Stream<Column> read =
        Stream.concat(
            arguments.stream().flatMap(Term::columns), filter.stream().flatMap(Expr::columns));
    return aggregation(read).aggregate(call.name(), arguments, call.distinct(), filter);
  }

  /**
   * Finds the query that an aggregate belongs to: the innermost one whose columns it reads, or the
   * query in which it stands if it reads none. So {@code SELECT (SELECT max(a.v)) FROM a}
   * aggregates the outer query, and returns one row.
   */
  private Aggregation aggregation(Stream<Column> read) {
    Set<Column> columns =
        read.flatMap(expressions.context().subqueries::reads).collect(Collectors.toSet());
    Clause owner =
        expressions
            .scope()
            .outwards()
            .filter(scope -> scope.names().hasAnyOf(columns))
            .findFirst()
            .orElse(expressions.scope())
            .clause();
    return owner
        .aggregation()
        .orElseThrow(
            () -> error(SqlState.GROUPING_ERROR, "an aggregate is not allowed in " + owner.name()));
  }

  /** Aggregates ignore NULLs, so a FILTER is a CASE around the argument. */
  private Term windowed(WindowSpecification window) {
    WindowCalls windows =
        clause()
            .windows()
            .orElseThrow(
                () ->
                    error(
                        SqlState.WINDOWING_ERROR,
                        "a window function is not allowed in " + clause().name()));
    if (Aggregates.isOrdered(call.name())) {
      throw call.token().unsupported(call.name() + " over a window");
    }
    if (call.distinct()) {
      throw call.token().unsupported("DISTINCT in a window function");
    }
    ExpressionBinder within = expressions.in(clause().withinWindow());
    List<Term> arguments = arguments(within);
    if (call.filter().isPresent()) {
      Term filter = Term.of(within.condition(call.filter().get()));
      arguments =
          (call.star() ? List.of(Term.of(Literal.TRUE)) : arguments)
              .stream()
                  .map(value -> Functions.call("case", filter, value, Term.Untyped.NULL))
                  .toList();
    }
    return windows.call(call.name(), arguments, window, within);
  }

  private List<Term> arguments(ExpressionBinder binder) {
    return binder.context().constants.inlinedFor(call.name(), binder.bind(call.arguments()));
  }

  private ExpressionBinder ofOneRow() {
    return expressions.in(Clause.plain("another aggregate"));
  }

  private Clause clause() {
    return expressions.scope().clause();
  }

  private PositionedException error(SqlState state, String message) {
    return call.token().error(state, message);
  }
}
