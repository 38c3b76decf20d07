package io.stowage.sql.analyzer;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.GroupBy;
import io.stowage.sql.text.PositionedException;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds the keys of a GROUP BY, which may be expressions or refer to the select list. */
record GroupByBinder(ExpressionBinder expressions, SelectList list, PlanBuilder plan) {
  /** A key's value, and the index of the output that it named by position or alias. */
  private record BoundKey(Term value, Optional<Integer> output) {}

  void bind(GroupBy clause, Aggregation aggregation) {
    boolean severalSets = clause.sets().size() > 1;
    if (severalSets) {
      expressions.context().constants.remove(expressions.scope().names().planColumns().toList());
    }
    List<BoundKey> keys = clause.keys().stream().map(this::bind).toList();
    Map<Integer, Term> copies = new HashMap<>();
    List<Expr> values = new ArrayList<>();
    for (BoundKey key : keys) {
      Term value =
          severalSets && repeatsAnEarlierOutput(key, keys)
              ? copies.computeIfAbsent(
                  key.output().orElseThrow(), output -> ownColumn(output, key.value()))
              : key.value();
      values.add(
          clause.keys().get(values.size()).value().token().blame(() -> Spans.groupable(value)));
    }
    aggregation.groupBy(
        values, keys.stream().map(key -> Spans.groupable(key.value())).toList(), clause);
    for (int i = 0; severalSets && i < values.size(); i++) {
      if (values.get(i) instanceof Literal constant
          && !(keys.get(i).value() instanceof Term.Span)) {
        Term key = Term.of(aggregation.key(constant).orElseThrow());
        outputOfConstant(keys.get(i), clause.keys().get(i).value())
            .ifPresent(output -> list.replace(output, key));
      }
    }
  }

  /**
   * The output that a constant key stands for, and that is NULL where a grouping set lacks the key.
   * {@code coalesce(2, 1)} has the value of the key {@code 2}, but is not that key.
   */
  private Optional<Integer> outputOfConstant(BoundKey key, Expression written) {
    return key.output()
        .or(
            () ->
                IntStream.range(0, list.names().size())
                    .filter(
                        i ->
                            list.written(i)
                                .filter(item -> isLiteral(item) == isLiteral(written))
                                .isPresent())
                    .filter(i -> hasValue(i, key.value()))
                    .boxed()
                    .findFirst());
  }

  private static boolean isLiteral(Expression written) {
    return written instanceof Expression.Cast cast
        ? isLiteral(cast.operand())
        : written instanceof Expression.Constant;
  }

  /** A bare name is a column of FROM if there is one, and only otherwise an output. */
  private BoundKey bind(GroupBy.Key written) {
    Expression key = written.value();
    Scope scope = expressions.scope();
    boolean isInput =
        key instanceof Expression.ColumnName(List<Token> parts)
            && parts.size() == 1
            && scope.names().column(key.token()).isPresent();
    Optional<Integer> output = isInput ? Optional.empty() : list.referredToBy(key, this::output);
    Clause withOutputs =
        scope.clause().seeing(name -> list.named(name, this::output).map(this::output));
    Term value = output.map(this::output).orElseGet(() -> expressions.in(withOutputs).bind(key));
    // The plan computes the key under the name that the user knows it by.
    Optional<String> name = output.map(list.names()::get).or(written::alias);
    if (value instanceof Term.Typed(Call call)
        && name.isPresent()
        && !name.get().equals(OutputNames.UNNAMED)) {
      plan.column(call, name.get());
    }
    return new BoundKey(value, output);
  }

  /**
   * In {@code SELECT k, k AS a ... GROUP BY a, ROLLUP (k)} the two outputs are two keys, and only
   * the first is ever NULL. A key that is an expression stands for the first output that equals it.
   */
  private boolean repeatsAnEarlierOutput(BoundKey key, List<BoundKey> keys) {
    int index = key.output().orElse(0);
    return keys.stream()
        .filter(other -> index > 0 && other.value().equals(key.value()))
        .anyMatch(
            other ->
                other
                    .output()
                    .map(earlier -> earlier < index)
                    .orElseGet(
                        () -> IntStream.range(0, index).anyMatch(i -> hasValue(i, key.value()))));
  }

  private boolean hasValue(int output, Term value) {
    try {
      return output(output).equals(value)
          || (output(output) instanceof Term.Untyped text && Term.of(text.value()).equals(value));
    } catch (PositionedException _) {
      // It has an aggregate or a window function, and so equals no key.
      return false;
    }
  }

  /** Copies a value into a new column, and makes an item of the select list refer to the copy. */
  private Term ownColumn(int output, Term value) {
    Expr expr = Spans.groupable(value);
    Column copy = plan.ids().fresh(list.names().get(output), expr.type());
    plan.extend(List.of(new Assignment(copy, expr)));
    Term own = value instanceof Term.Span span ? new Term.Span(span.months(), copy) : Term.of(copy);
    list.replace(output, own);
    return own;
  }

  private Term output(int index) {
    return list.bind(index, expressions);
  }
}
