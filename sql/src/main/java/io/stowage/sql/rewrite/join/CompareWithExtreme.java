package io.stowage.sql.rewrite.join;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.CorrelatedComparison;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Project;
import io.stowage.model.type.DataType;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import java.util.List;
import java.util.Optional;

/**
 * Reduces the right input of a SEMI or ANTI join that asks for a greater or smaller value to one
 * row for each key. A key has a later row exactly if its latest row is later.
 *
 * <pre>
 *   Anti join a.k = b.k AND b.at &gt; a.at        Anti join a.k = b.k AND latest &gt; a.at
 *     a                                   =&gt;     a
 *     b                                          Aggregate [b.k] latest := max(b.at)
 *                                                  b
 * </pre>
 */
public record CompareWithExtreme(FreshColumnIdAllocator ids) {
  public DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Join join)
        || !join.kind().isFilter()
        || join.keys().isEmpty()) {
      return node;
    }
    DraftPlan right = node.input(JoinSide.RIGHT);
    List<Column> keys = join.keysOn(JoinSide.RIGHT).stream().distinct().toList();
    if (right.operator() instanceof Aggregate grouped && keys.containsAll(grouped.keys())) {
      return node;
    }
    return CorrelatedComparison.of(join.residual(), right.visible()::contains)
        .filter(
            bound ->
                bound.isBound()
                    && bound.readsBothRows()
                    && !RuntimeErrorRisk.of(bound.inner()).matters())
        .filter(
            bound ->
                !bound.inner().type().isByteString() || bound.inner().type().equals(DataType.TEXT))
        .map(bound -> reduced(node, join, keys, bound))
        .orElse(node);
  }

  private DraftPlan reduced(
      DraftPlan node, Join join, List<Column> keys, CorrelatedComparison bound) {
    Column value = ids.next("value", bound.inner().type());
    Column extreme = ids.next(bound.isLowerBound() ? "max" : "min", value.type());
    AggregateCall call =
        new AggregateCall(
            extreme,
            bound.isLowerBound() ? AggregateFunction.MAX : AggregateFunction.MIN,
            Optional.of(value),
            Optional.empty());
    DraftPlan values =
        node.input(JoinSide.RIGHT).extended(List.of(new Project.Assignment(value, bound.inner())));
    return DraftPlan.join(
        join.kind(),
        join.keys(),
        bound.with(extreme),
        List.of(node.input(), DraftPlan.of(Aggregate.of(keys, List.of(call)), List.of(values))));
  }
}
