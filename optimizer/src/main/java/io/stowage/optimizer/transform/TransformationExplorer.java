package io.stowage.optimizer.transform;

import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.memo.MemoGroup;
import io.stowage.optimizer.search.EquivalentGroupLookup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * Adds plans to the memo together with the alternatives that the transformation rules propose.
 *
 * <p>Each alternative becomes a group of its own, which the search may use in place of the original
 * group. The two share every group that the rule left unchanged. The groups that a rule made are
 * offered to the later rules in the list, and only to those, so rules combine but cannot loop.
 *
 * <p>For example, given {@code Aggregate(Join(a, b))}, one rule proposes {@code
 * Aggregate(Join(Aggregate(a), b))}. That makes three new groups, and reuses those of a and b. A
 * later rule may then propose to filter b in the new join, just as it does in the original one.
 */
public final class TransformationExplorer implements EquivalentGroupLookup {
  /**
   * No more rules are applied once a job's alternatives have this many operators in all. Groups are
   * visited in the order in which they were made, so combinations of rules are given up first.
   */
  private static final int MOST_OPERATORS = 600;

  private final Memo memo;
  private final List<TransformationRule> rules;
  private final TransformationMode mode;
  private final TransformationContext context;

  private final Set<MemoGroup> visited = new HashSet<>();
  private final Queue<PendingGroup> pending = new ArrayDeque<>();
  private final Map<MemoGroup, List<Transformed>> alternatives = new HashMap<>();
  private long operators;

  /** A group to which the rules from {@code firstRule} on are still to be applied. */
  private record PendingGroup(MemoGroup group, int firstRule) {}

  public TransformationExplorer(
      Memo memo, List<TransformationRule> rules, TransformationMode mode, RereadSubplans reread) {
    this.memo = memo;
    this.rules = mode == TransformationMode.OFF ? List.of() : rules;
    this.mode = mode;
    this.context = new TransformationContext(memo, mode, reread);
  }

  /** The group of a plan whose inner joins may be reordered, and which the rules may transform. */
  public MemoGroup add(LogicalPlan plan) {
    MemoGroup group = memo.addReordering(plan);
    enqueue(group, 0);
    while (!pending.isEmpty()) {
      applyRules(pending.remove());
    }
    return group;
  }

  /** Whether any rule has proposed an alternative. */
  public boolean hasProposals() {
    return !alternatives.isEmpty();
  }

  @Override
  public List<Transformed> of(MemoGroup group) {
    return alternatives.getOrDefault(group, List.of());
  }

  @Override
  public boolean areForced() {
    return mode == TransformationMode.ALWAYS;
  }

  private void enqueue(MemoGroup group, int firstRule) {
    if (visited.add(group)) {
      pending.add(new PendingGroup(group, firstRule));
      enqueueInputs(group, firstRule);
    }
  }

  /** Rules see a tree of inner joins as a whole, and not each of the joins within it. */
  private void enqueueInputs(MemoGroup group, int firstRule) {
    for (MemoGroup input : group.expressions(1).getFirst().inputs()) {
      if (isInnerJoin(group) && isInnerJoin(input)) {
        enqueueInputs(input, firstRule);
      } else {
        enqueue(input, firstRule);
      }
    }
  }

  private void applyRules(PendingGroup next) {
    for (int i = next.firstRule();
        i < rules.size() && operators < MOST_OPERATORS && !PlanningClock.isRunningOut();
        i++) {
      RowSizeAndCancellationGuard.checkCancelled();
      TransformationRule rule = rules.get(i);
      for (LogicalPlan proposal : rule.apply(memo.planOf(next.group()), context)) {
        LogicalPlan pruned = context.narrowed(proposal, next.group().columns());
        operators += pruned.nodes().count();
        MemoGroup alternative = memo.addReordering(pruned);
        memo.fingerprint().add(rule.getClass(), next.group().columns());
        alternatives
            .computeIfAbsent(next.group(), _ -> new ArrayList<>())
            .add(new Transformed(rule.name(), alternative));
        enqueue(alternative, rule.rereads() ? rules.size() : i + 1);
      }
    }
  }

  private static boolean isInnerJoin(MemoGroup group) {
    return group.operator() instanceof Join join && join.kind() == JoinKind.INNER;
  }
}
