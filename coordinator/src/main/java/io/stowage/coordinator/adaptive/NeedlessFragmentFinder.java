package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.Window;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the parts of a plan that need not run, because their rows could only meet an input that has
 * turned out to be empty.
 *
 * <p>Such a part is taken to have no rows. That is safe only if the operators between it and the
 * join then have no rows either. Below {@code count(*)}, it would make a count of zero up, and
 * dividing by that would fail.
 */
final class NeedlessFragmentFinder {
  private static final long COSTLY_ROWS = 1_000_000_000;
  private static final long GROWTH = 100;

  private final IntPredicate isEmptyOutput;
  private final Set<PhysicalPlan> needless = Collections.newSetFromMap(new IdentityHashMap<>());

  private NeedlessFragmentFinder(IntPredicate isEmptyOutput) {
    this.isEmptyOutput = isEmptyOutput;
  }

  /** {@code isEmptyOutput} tells whether a materialized output is finished and has no rows. */
  static Set<PhysicalPlan> of(JobPlan plan, IntPredicate isEmptyOutput) {
    NeedlessFragmentFinder finder = new NeedlessFragmentFinder(isEmptyOutput);
    plan.materialized().values().forEach(finder::visit);
    finder.visit(plan.root());
    return finder.needless;
  }

  /**
   * The small inputs that joins read in place, and whose other input has a join that is expected to
   * multiply its rows into billions. They are worth running early, in case they are empty.
   */
  static Stream<PhysicalPlan> inputsWorthMeasuring(PhysicalPlan node) {
    return IntStream.range(0, node.operator() instanceof PhysicalJoin ? 2 : 0)
        .filter(input -> isEmptiedBy(node, input) && isCheap(node.inputs().get(input)))
        .filter(
            input ->
                node.inputs()
                    .get(1 - input)
                    .nodes()
                    .anyMatch(NeedlessFragmentFinder::multipliesRows))
        .mapToObj(node.inputs()::get)
        .map(input -> input.operator() instanceof Sort ? input.input() : input);
  }

  private static boolean isCheap(PhysicalPlan input) {
    return switch (input.operator()) {
      case TableScan _ ->
          input.estimate().rows() <= COSTLY_ROWS / GROWTH
              && !NaiveExchangePointFinder.isReplicated(input);
      case Filter _, Project _, Sort _ -> isCheap(input.input());
      case PhysicalOperator _ -> false;
    };
  }

  private static boolean multipliesRows(PhysicalPlan node) {
    return hasVeryManyPairs(
        node, node.inputs().stream().mapToLong(input -> input.estimate().rows()).max().orElse(0));
  }

  /**
   * Whether this is a join that is expected to return billions of rows, and far more than so many.
   */
  static boolean hasVeryManyPairs(PhysicalPlan node, long compared) {
    long rows = node.estimate().rows();
    return node.operator() instanceof PhysicalJoin
        && rows >= COSTLY_ROWS
        && compared <= rows / GROWTH;
  }

  /** Returns whether the node is known to have no rows. */
  private boolean visit(PhysicalPlan node) {
    if (node.operator() instanceof MaterializedScan scan) {
      return isEmptyOutput.test(scan.outputId());
    }
    boolean empty = false;
    for (int input = 0; input < node.inputs().size(); input++) {
      empty |= visit(node.inputs().get(input)) && isEmptiedBy(node, input);
    }
    if (empty) {
      markInputs(node);
    }
    return empty;
  }

  private void markInputs(PhysicalPlan node) {
    for (int input = 0; input < node.inputs().size(); input++) {
      if (isEmptiedBy(node, input) && needless.add(node.inputs().get(input))) {
        markInputs(node.inputs().get(input));
      }
    }
  }

  /** Whether a node has no rows if this input has none. */
  private static boolean isEmptiedBy(PhysicalPlan node, int input) {
    JoinSide other = input == 0 ? JoinSide.RIGHT : JoinSide.LEFT;
    return switch (node.operator()) {
      case HashJoin hash -> !hash.join().kind().keepsUnmatched(other);
      case MergeJoin merge -> !merge.join().kind().keepsUnmatched(other);
      case HashAggregate hash -> !hash.aggregate().keys().isEmpty();
      case StreamAggregate stream -> !stream.aggregate().keys().isEmpty();
      case PartialAggregate partial -> !partial.aggregate().keys().isEmpty();
      case Exchange _, Filter _, Project _, Sort _, Window _, Limit _, PartialLimit _, TopN _ ->
          true;
      case PhysicalOperator _ -> false;
    };
  }
}
