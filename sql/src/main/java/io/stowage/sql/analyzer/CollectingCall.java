package io.stowage.sql.analyzer;

import io.stowage.model.expr.Expr;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A call of one of the {@link CollectingAggregates}, over a group or a window. It sorts its values
 * by its own keys, then by the order of its input, and then by the values of all the calls of its
 * SELECT that have the same keys. So {@code array_agg(id), array_agg(name)} list the rows in one
 * order, under every plan.
 *
 * @param arguments those that SQL has, and its own sort keys
 */
record CollectingCall(String name, List<BoundExpression> arguments, Optional<Expr> filter) {
  /** The arguments, followed by the further sort keys. {@code calls} includes this one. */
  List<BoundExpression> sortedAmong(
      List<CollectingCall> calls, RelationOrder input, RelationOrderPlanner orders) {
    List<BoundExpression> own = ownKeys();
    Set<BoundExpression> keys =
        new LinkedHashSet<>(
            CollectingAggregates.sortKeys(own.isEmpty() ? orders.read(input) : input.keys()));
    List<CollectingCall> aligned =
        calls.stream().filter(call -> call.ownKeys().equals(own)).toList();
    if (aligned.size() > 1 && input.ties() != RelationOrder.Ties.NONE) {
      aligned.stream().flatMap(CollectingCall::tieBreakers).forEach(keys::add);
    }
    own.forEach(keys::remove);
    return Stream.concat(arguments.stream(), keys.stream()).toList();
  }

  private List<BoundExpression> ownKeys() {
    return CollectingAggregates.sortKeysAmong(name, arguments);
  }

  /** A value is not computed for the rows that its FILTER leaves out. */
  private Stream<BoundExpression> tieBreakers() {
    return CollectingAggregates.valuesAmong(name, arguments).stream()
        .filter(argument -> !argument.isConstant())
        .map(BoundExpression::value)
        .map(
            value ->
                filter.map(passes -> ConditionalFunctionResolver.when(passes, value)).orElse(value))
        .map(CollectingAggregates::tieBreaker);
  }
}
