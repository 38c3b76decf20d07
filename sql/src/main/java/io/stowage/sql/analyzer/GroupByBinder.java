package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.GroupByClause;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeDetail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the keys of a GROUP BY, which may be expressions or refer to the select list. */
record GroupByBinder(ExpressionBinder expressions, SelectList list, LogicalPlanBuilder plan) {
  /** A key's value, and the index of the output that it named by position or alias. */
  private record BoundKey(BoundExpression value, Optional<Integer> output) {}

  /** What tells two keys with one value apart: their types, and the functions that they name. */
  private record KeyForm(TypeDetail detail, Set<String> functions) {}

  void bind(GroupByClause clause, AggregationAnalyzer aggregation) {
    boolean severalSets = clause.sets().size() > 1;
    if (severalSets) {
      expressions.context().constants.remove(expressions.scope().names().planColumns().toList());
    }
    List<BoundKey> keys = clause.keys().stream().map(key -> bind(key, aggregation)).toList();
    Map<Integer, BoundExpression> copies = new HashMap<>();
    List<BoundExpression> terms = new ArrayList<>();
    List<Expr> values = new ArrayList<>();
    for (BoundKey key : keys) {
      BoundExpression value =
          severalSets && repeatsAnEarlierOutput(key, keys)
              ? copies.computeIfAbsent(
                  key.output().orElseThrow(), output -> ownColumn(output, key.value()))
              : key.value();
      terms.add(value);
      values.add(
          clause
              .keys()
              .get(values.size())
              .value()
              .token()
              .locateErrors(() -> ComparisonKeys.groupable(value)));
    }
    if (severalSets) {
      requireDistinguishable(clause, keys, values);
    }
    aggregation.groupBy(
        values, keys.stream().map(key -> ComparisonKeys.groupable(key.value())).toList(), clause);
    for (int i = 0; i < values.size(); i++) {
      BoundKey key = keys.get(i);
      if (severalSets && values.get(i) instanceof Literal constant) {
        BoundExpression grouped =
            whereGrouped(key.value(), aggregation.key(constant).orElseThrow());
        outputOfConstant(key, clause.keys().get(i).value())
            .ifPresent(output -> list.replace(output, grouped));
      } else if (ComparisonKeys.isNeeded(key.value())) {
        aggregation.keepPartsOf(terms.get(i), values.get(i));
      }
    }
  }

  /**
   * In PostgreSQL {@code code} and {@code code::text}, or {@code k} and {@code coalesce(k)}, are
   * two keys, of which one can be NULL while the other is not. In a plan they are one expression.
   */
  private void requireDistinguishable(
      GroupByClause clause, List<BoundKey> keys, List<Expr> values) {
    Map<Expr, Map<KeyForm, Set<Integer>>> setsWithKey = new HashMap<>();
    List<KeyForm> forms =
        IntStream.range(0, keys.size())
            .mapToObj(i -> formOf(keys.get(i), clause.keys().get(i).value()))
            .toList();
    for (int set = 0; set < clause.sets().size(); set++) {
      for (int key : clause.sets().get(set)) {
        setsWithKey
            .computeIfAbsent(values.get(key), _ -> new HashMap<>())
            .computeIfAbsent(forms.get(key), _ -> new HashSet<>())
            .add(set);
      }
    }
    for (int key = keys.size() - 1; key >= 0; key--) {
      if (!keys.get(key).value().isConstant()
          && Set.copyOf(setsWithKey.getOrDefault(values.get(key), Map.of()).values()).size() > 1) {
        throw clause
            .keys()
            .get(key)
            .value()
            .token()
            .unsupported(
                "a key of grouping sets that is another key written differently",
                "write both alike, or make them two columns of a subquery");
      }
    }
  }

  private KeyForm formOf(BoundKey key, ExpressionSyntax written) {

    return new KeyForm(
        key.value().detail(),
        key.output().map(list::written).orElse(Optional.of(written)).stream()
            .flatMap(GroupByBinder::functionsIn)
            .collect(Collectors.toSet()));
  }

  static Stream<String> functionsIn(ExpressionSyntax written) {
    return switch (written) {
      case ExpressionSyntax.Cast cast -> functionsIn(cast.operand());
      case ExpressionSyntax.Operation operation ->
          Stream.concat(
              Stream.of(operation.function()),
              operation.operands().stream().flatMap(GroupByBinder::functionsIn));
      case ExpressionSyntax.FunctionCall call ->
          Stream.concat(
              Stream.of(call.name()),
              call.arguments().stream().flatMap(GroupByBinder::functionsIn));
      default -> Stream.empty();
    };
  }

  /** A constant that is NULL where its key is. The key alone may lack its spaces or its zeros. */
  private static BoundExpression whereGrouped(BoundExpression constant, Expr key) {
    Expr value =
        ComparisonKeys.groupable(constant).equals(constant.value())
            ? key
            : ConditionalFunctionResolver.when(
                ConditionalFunctionResolver.isNotNull(key), constant.value());
    return BoundExpression.of(value).with(constant.detail());
  }

  /**
   * The output that a constant key stands for, and that is NULL where a grouping set lacks the key.
   * {@code coalesce(2, 1)} has the value of the key {@code 2}, but is not that key.
   */
  private Optional<Integer> outputOfConstant(BoundKey key, ExpressionSyntax written) {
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

  private static boolean isLiteral(ExpressionSyntax written) {
    return written instanceof ExpressionSyntax.Cast cast
        ? isLiteral(cast.operand())
        : written instanceof ExpressionSyntax.Constant;
  }

  /** A bare name is a column of FROM if there is one, and only otherwise an output. */
  private BoundKey bind(GroupByClause.Key written, AggregationAnalyzer aggregation) {
    ExpressionSyntax key = written.value();
    NameScope scope = expressions.scope();
    boolean isInput =
        key instanceof ExpressionSyntax.ColumnName(List<SqlToken> parts)
            && parts.size() == 1
            && scope.names().column(key.token()).isPresent();
    Optional<Integer> output = isInput ? Optional.empty() : list.referredToBy(key, this::output);
    ClauseContext withOutputs =
        scope.clause().withSelectList(name -> list.named(name, this::output).map(this::output));
    BoundExpression value =
        output.map(this::output).orElseGet(() -> expressions.in(withOutputs).bind(key));
    scope
        .clause()
        .rowFunctions()
        .ifPresent(
            functions -> {
              functions.plan(term -> term);
              functions.columns().forEach(aggregation::noteInput);
            });
    // The plan computes the key under the name that the user knows it by.
    Optional<String> name = output.map(list.names()::get).or(written::alias);
    if (value instanceof BoundExpression.Typed(FunctionCall call, _)
        && name.isPresent()
        && !name.get().equals(OutputColumnNames.UNNAMED)) {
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

  private boolean hasValue(int output, BoundExpression value) {
    try {
      return output(output).equals(value)
          || (output(output) instanceof BoundExpression.Untyped text
              && BoundExpression.of(text.value()).equals(value));
    } catch (SqlTextException _) {
      // It has an aggregate or a window function, and so equals no key.
      return false;
    }
  }

  /** Copies a value into a new column, and makes an item of the select list refer to the copy. */
  private BoundExpression ownColumn(int output, BoundExpression value) {
    BoundExpression own =
        (value instanceof BoundExpression.Untyped ? BoundExpression.of(value.value()) : value)
            .map(
                part -> {
                  Column copy = plan.ids().fresh(list.names().get(output), part.type());
                  plan.extend(List.of(new Assignment(copy, part)));
                  return copy;
                });
    list.replace(output, own);
    return own;
  }

  private BoundExpression output(int index) {
    return list.bind(index, expressions);
  }
}
