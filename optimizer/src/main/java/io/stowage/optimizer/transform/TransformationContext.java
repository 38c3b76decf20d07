package io.stowage.optimizer.transform;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.GroupCountEstimator;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.property.OfferedPartitioning;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a rule can ask about the nodes of the plan that it was given, and a source of new columns.
 */
public final class TransformationContext {
  private final Memo memo;
  private final TransformationMode mode;
  private final RereadSubplans reread;

  TransformationContext(Memo memo, TransformationMode mode, RereadSubplans reread) {
    this.reread = reread;
    this.memo = memo;
    this.mode = mode;
  }

  public OutputEstimate estimate(LogicalPlan node) {
    return memo.addReordering(node).estimate();
  }

  /** The estimated number of groups that these keys make of a node's rows. */
  public double groups(LogicalPlan node, List<Column> keys) {
    return GroupCountEstimator.of(memo.addReordering(node), keys);
  }

  /** Whether a stored layout seems to keep a node's rows with equal keys in one task. */
  public boolean isStoredBy(LogicalPlan node, List<Column> keys) {
    MemoGroup group = memo.addReordering(node);
    return group.offers().clusteredOn(keys, group.facts()).stream()
        .anyMatch(OfferedPartitioning::stored);
  }

  /** Whether every worker seems to be able to compute all of a node's rows by itself. */
  public boolean isReplicated(LogicalPlan node) {
    return memo.addReordering(node).offers().replicated();
  }

  /** Whether a node is no join, or one that the stored layouts seem to spare any exchange. */
  public boolean joinsInPlace(LogicalPlan node) {
    return !(node.operator() instanceof Join join)
        || node.inputs().stream().anyMatch(this::isReplicated)
        || Stream.of(JoinSide.values())
            .allMatch(side -> isStoredBy(side.of(node.inputs()), join.keysOn(side)));
  }

  /**
   * A node itself and, if it is an inner join, the next most promising ways to split its relations
   * in two.
   */
  public List<LogicalPlan> joinOrders(LogicalPlan node, int most) {
    return memo.addReordering(node).expressions(most).stream()
        .map(
            split ->
                new LogicalPlan(
                    split.operator(), split.inputs().stream().map(memo::planOf).toList()))
        .toList();
  }

  public int workers() {
    return memo.costs().cluster().workers();
  }

  /** How many tasks of a stage can run at once. */
  public int slices() {
    return memo.costs().cluster().slices();
  }

  /**
   * Reads of a node for one proposal, which must contain all that it takes. Only a rule that
   * {@linkplain TransformationRule#rereads says so} may ask.
   */
  public Supplier<RereadSubplans.Read> readsOf(LogicalPlan node) {
    return reread.readsOf(node);
  }

  /** A plan with exactly these columns, which computes nothing that they do not need. */
  public LogicalPlan narrowed(LogicalPlan plan, List<Column> columns) {
    return new ColumnPruner(memo::contains, reread::isFirstRead).prune(plan, columns);
  }

  public Column newColumn(String name, DataType type) {
    return memo.newColumn(name, type);
  }

  /**
   * Whether to propose an alternative, given the rule's guess at whether it can pay. Every such
   * guess must pass through here, so that tests can overrule it.
   */
  public boolean isWorthTrying(boolean looksPromising) {
    return looksPromising || mode == TransformationMode.ALWAYS;
  }
}
