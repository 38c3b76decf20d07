package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a join without keys a key, so that more than one task can run it when neither input is
 * small enough to broadcast. One input is divided into buckets by a hash of its rows, and the other
 * is copied into every bucket.
 *
 * <pre>
 * Join if near(a, b)        Join [bucket = copy] if near(a, b)
 *   l                  =>     Project bucket := abs(hash(a) % 3), of l
 *   r                         Expand copy := 0, 1, 2, of r
 * </pre>
 *
 * <p>The naive plan moves the copies too, so the byte bound holds. Their cost keeps this to joins
 * whose work far exceeds their inputs.
 */
final class SpreadKeylessJoin implements TransformationRule {
  private static final int MOST_BUCKETS = 256;
  private static final double LEAST_PAIRS_PER_BUCKET = 1e7;

  /** Buckets are hashed to tasks, so it takes several for each task to keep most of them busy. */
  private static final int BUCKETS_PER_TASK = 4;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    return KeylessJoins.in(plan)
        .filter(node -> SplitJoinOnOr.branchesOf(node).isEmpty())
        .flatMap(
            node ->
                spread(node, context)
                    .map(keyed -> LogicalPlanEditor.replace(plan, node, keyed))
                    .stream())
        .limit(1)
        .toList();
  }

  private static Optional<LogicalPlan> spread(LogicalPlan node, TransformationContext context) {
    Join join = (Join) node.operator();
    return Stream.of(JoinSide.values())
        .filter(
            side ->
                !join.kind().tracksMatchesOf(side)
                    && !side.other().of(node.inputs()).columns().isEmpty())
        .min(Comparator.comparingDouble(side -> context.estimate(side.of(node.inputs())).bytes()))
        .filter(copied -> context.isWorthTrying(buckets(node, copied, context) > 1))
        .map(copied -> keyed(node, copied, Math.max(2, buckets(node, copied, context)), context));
  }

  private static int buckets(LogicalPlan node, JoinSide side, TransformationContext context) {
    OutputEstimate copied = context.estimate(side.of(node.inputs()));
    OutputEstimate divided = context.estimate(side.other().of(node.inputs()));
    double worthwhile = copied.rows() * divided.rows() / LEAST_PAIRS_PER_BUCKET;
    if (JoinBounds.searchedBy((Join) node.operator(), side.of(node.inputs()).columns())
        .isPresent()) {
      // Each bucket sorts its copy, which must not take longer than searching it.
      worthwhile = Math.min(worthwhile, divided.rows() / copied.rows());
    }
    return (int) Math.min(worthwhile, Math.min(MOST_BUCKETS, BUCKETS_PER_TASK * context.slices()));
  }

  private static LogicalPlan keyed(
      LogicalPlan node, JoinSide side, int buckets, TransformationContext context) {
    Join join = (Join) node.operator();
    LogicalPlan copied = side.of(node.inputs());
    LogicalPlan divided = side.other().of(node.inputs());
    Column copy = context.newColumn("copy", DataType.BIGINT);
    Column bucket = context.newColumn("bucket", DataType.BIGINT);
    Expr hash =
        new FunctionCall(ScalarFunction.KEY_HASH, List.copyOf(divided.columns()), DataType.BIGINT);
    Expr remainder =
        FunctionCall.of(ScalarFunction.MODULO, DataType.BIGINT, hash, Literal.bigint(buckets));
    Expr number = FunctionCall.of(ScalarFunction.ABS, DataType.BIGINT, remainder);
    List<List<ColumnOrLiteral>> numbers =
        IntStream.range(0, buckets)
            .mapToObj(i -> List.<ColumnOrLiteral>of(Literal.bigint(i)))
            .toList();
    List<LogicalPlan> inputs =
        side.pair(
            LogicalPlan.of(new Expand(copied.columns(), List.of(copy), numbers), copied),
            LogicalPlanEditor.extend(divided, List.of(new Project.Assignment(bucket, number))));
    List<Column> key = side.pair(copy, bucket);
    return LogicalPlanEditor.join(
        new Join(
            join.kind(),
            List.of(new Join.Key(key.getFirst(), key.getLast(), false)),
            join.residual(),
            List.of()),
        inputs.getFirst(),
        inputs.getLast());
  }
}
