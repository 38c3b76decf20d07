package io.stowage.coordinator.adaptive;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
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
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.Window;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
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

  /**
   * @param isEmptyOutput whether a materialized output is finished and has no rows
   * @param maySkip whether a shared subplan may be left out if none of its readers needs it
   */
  static Set<PhysicalPlan> of(JobPlan plan, IntPredicate isEmptyOutput, IntPredicate maySkip) {
    NeedlessFragmentFinder finder = new NeedlessFragmentFinder(isEmptyOutput);
    plan.materialized().values().forEach(finder::visit);
    finder.visit(plan.root());
    if (!finder.needless.isEmpty()) {
      ListMultimap<Integer, PhysicalPlan> readers = readersOfOutputs(plan);
      plan.materialized()
          .reversed()
          .forEach(
              (id, shared) -> {
                if (maySkip.test(id) && areAllAmong(readers.get(id), finder.needless)) {
                  finder.mark(shared);
                }
              });
    }
    return finder.needless;
  }

  /** Whether a materialized output has readers, and all of them are needless. */
  static boolean isNeedless(int outputId, JobPlan plan, Set<PhysicalPlan> needless) {
    return areAllAmong(readersOfOutputs(plan).get(outputId), needless);
  }

  private static boolean areAllAmong(List<PhysicalPlan> readers, Set<PhysicalPlan> needless) {
    return !readers.isEmpty() && needless.containsAll(readers);
  }

  private static ListMultimap<Integer, PhysicalPlan> readersOfOutputs(JobPlan plan) {
    ListMultimap<Integer, PhysicalPlan> readers = ArrayListMultimap.create();
    plan.nodes()
        .forEach(
            node ->
                RecursiveRows.scansOf(node.operator())
                    .forEach(scan -> readers.put(scan.outputId(), node)));
    return readers;
  }

  /**
   * The small inputs that joins read in place, and whose other input has a join that is expected to
   * multiply its rows into billions. They are worth running early, in case they are empty.
   *
   * @param isAvailable whether the rows of an exchange or a materialized scan can be read now
   */
  static Stream<PhysicalPlan> inputsWorthMeasuring(
      PhysicalPlan node, JobPlan plan, Predicate<PhysicalPlan> isAvailable) {
    return IntStream.range(0, node.operator() instanceof PhysicalJoin ? 2 : 0)
        .filter(input -> isEmptiedBy(node, input))
        .filter(input -> isCostly(node.inputs().get(1 - input), plan, isAvailable))
        .mapToObj(node.inputs()::get)
        .map(input -> input.operator() instanceof Sort ? input.input() : input)
        .filter(input -> isCheap(input, isAvailable) && isUnmeasured(input));
  }

  private static boolean isCostly(
      PhysicalPlan input, JobPlan plan, Predicate<PhysicalPlan> isAvailable) {
    return input
        .nodes()
        .flatMap(
            node ->
                node.operator() instanceof MaterializedScan scan && !isAvailable.test(node)
                    ? plan.materialized(scan.outputId()).nodes()
                    : Stream.of(node))
        .anyMatch(NeedlessFragmentFinder::multipliesRows);
  }

  private static boolean isCheap(PhysicalPlan input, Predicate<PhysicalPlan> isAvailable) {
    return input.estimate().rows() <= COSTLY_ROWS / GROWTH
        && switch (input.operator()) {
          case TableScan _ -> true;
          case MaterializedScan _, Exchange(ExchangeKind.Gather _) -> isAvailable.test(input);
          case Filter _, Project _, Sort _, PhysicalJoin _ ->
              input.inputs().stream().allMatch(below -> isCheap(below, isAvailable));
          case PhysicalOperator _ -> false;
        };
  }

  /** Each measurement uses up a scan or a join, so that there is an end to them. */
  private static boolean isUnmeasured(PhysicalPlan input) {
    return ReadyFragmentFinder.canBeMaterialized(input)
        && input
            .nodes()
            .map(PhysicalPlan::operator)
            .anyMatch(
                operator -> operator instanceof TableScan || operator instanceof PhysicalJoin);
  }

  private static boolean multipliesRows(PhysicalPlan node) {
    return node.estimate().rows() >= COSTLY_ROWS
        && hasVeryManyPairs(
            node,
            node.nodes()
                .filter(below -> below.inputs().isEmpty())
                .mapToLong(leaf -> leaf.estimate().rows())
                .max()
                .orElse(0));
  }

  /**
   * Whether this is a join that is expected to return billions of rows, and far more than so many.
   */
  private static boolean hasVeryManyPairs(PhysicalPlan node, long compared) {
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
      node.inputs().forEach(this::mark);
    }
    return empty;
  }

  private void mark(PhysicalPlan node) {
    if (needless.add(node)) {
      IntStream.range(0, node.inputs().size())
          .filter(input -> isEmptiedBy(node, input))
          .forEach(input -> mark(node.inputs().get(input)));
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
      case Exchange _,
          Fold _,
          Filter _,
          Project _,
          Sort _,
          Window _,
          Limit _,
          PartialLimit _,
          TopN _ ->
          true;
      case SpreadWindow _ -> input == 0;
      case PhysicalOperator _ -> false;
    };
  }
}
