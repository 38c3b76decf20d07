package io.stowage.coordinator.adaptive;

import com.google.common.collect.Sets;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.type.DataSize;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The operators that a patch has beyond the logical plan of its full run. The naive plan does not
 * have them, so they add nothing to the {@link ShuffleBudget}. Every other operator gets some of
 * the rows that its naive twin gets, so the budget is a lower bound on the naive plan's bytes.
 *
 * <pre>
 *   Write in the output's layout      extra, unless the job declares a layout
 *     Aggregate [k]                   the naive plan moves the whole scan here
 *       SemiJoin [k = changed]        extra
 *         Scan facts
 *         Aggregate [changed]         extra
 * </pre>
 *
 * An ordinary job can always finish by repartitioning as the naive plan does. A patch cannot, so it
 * moves its first byte only when it is sure to finish. Until then it can give way to a full run.
 */
public final class ExtraOperators {
  private final Predicate<PhysicalOperator> isExtra;
  private final boolean isPatch;
  private final Set<PhysicalOperator> keyFilters = Sets.newIdentityHashSet();
  private final IdentityHashMap<PhysicalPlan, PhysicalPlan> unrestricted = new IdentityHashMap<>();

  private ExtraOperators(Predicate<PhysicalOperator> isExtra, boolean isPatch) {
    this.isExtra = isExtra.or(keyFilters::contains);
    this.isPatch = isPatch;
  }

  public static ExtraOperators none() {
    return new ExtraOperators(_ -> false, false);
  }

  /** For a plan that a full run does not have at all. It may move nothing. */
  public static ExtraOperators all() {
    return new ExtraOperators(_ -> true, true);
  }

  /** The joins and aggregates on these columns, and perhaps the write. */
  public static ExtraOperators on(Set<Column> changedKeys, boolean includesWrite) {
    return new ExtraOperators(
        operator ->
            switch (operator) {
              case PhysicalJoin join ->
                  !Collections.disjoint(join.join().keysOn(JoinSide.RIGHT), changedKeys);
              case HashAggregate hash ->
                  !Collections.disjoint(hash.aggregate().keys(), changedKeys);
              case StreamAggregate stream ->
                  !Collections.disjoint(stream.aggregate().keys(), changedKeys);
              case TableWrite _ -> includesWrite;
              case PhysicalOperator _ -> false;
            },
        true);
  }

  /** Adds the semi join of a {@link PartnerKeyFilter}, which any job may have. */
  void addKeyFilter(PhysicalOperator semiJoin) {
    keyFilters.add(semiJoin);
  }

  boolean isPatch() {
    return isPatch;
  }

  /** Whether the naive plan has this operator, and moves its inputs. */
  boolean hasNaiveTwin(PhysicalPlan node) {
    return NaiveShuffleMeteringPoints.hasNaiveTwin(node.operator())
        && !isExtra.test(node.operator());
  }

  /**
   * If this input is a scan that is joined to the changed keys, the input that the naive plan has
   * in its place. Each call gives the same node, since measurements are kept by identity.
   */
  Optional<PhysicalPlan> unrestricted(PhysicalPlan input) {
    if (input.operator() instanceof PhysicalJoin && isExtra.test(input.operator())) {
      return NaiveExchangePointFinder.of(input).findFirst();
    }
    if (!(input.operator() instanceof Project)) {
      return Optional.empty();
    }
    return unrestricted(input.input())
        .map(whole -> unrestricted.computeIfAbsent(input, _ -> projecting(input, whole)));
  }

  private static PhysicalPlan projecting(PhysicalPlan project, PhysicalPlan whole) {
    long rows = whole.estimate().rows();
    double rowBytes = (double) project.estimate().bytes() / Math.max(1, project.estimate().rows());
    return new PhysicalPlan(
        project.operator(),
        List.of(whole),
        new DeliveredProperties(Distribution.SCATTERED, List.of()),
        new DataSize(rows, (long) (rowBytes * (double) rows)));
  }

  /**
   * Gives the patch up if one of the nodes that have not been started could need an exchange that
   * no naive twin pays for. A refused broadcast would cost the write the layout of its input.
   */
  void requireSureToFinish(List<PhysicalPlan> waiting) {
    boolean broadcasts =
        waiting.stream()
            .anyMatch(node -> node.operator() instanceof Exchange(ExchangeKind.Broadcast _));
    for (PhysicalPlan node : waiting) {
      if (isExtra.test(node.operator())
          && !(node.operator() instanceof TableWrite && !broadcasts && isLaidOut(node.input()))) {
        throw FullRunNeeded.overByteBound();
      }
    }
  }

  /** Whether an operator of the same stage has brought each partition's rows into one task. */
  private boolean isLaidOut(PhysicalPlan node) {
    List<PhysicalPlan> spread =
        node.inputs().stream()
            .filter(input -> !NaiveExchangePointFinder.isReplicated(input))
            .toList();
    return (hasNaiveTwin(node) && spread.size() == node.inputs().size())
        || (!(node.operator() instanceof Exchange)
            && spread.size() == 1
            && isLaidOut(spread.getFirst()));
  }
}
