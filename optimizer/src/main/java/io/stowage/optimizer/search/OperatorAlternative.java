package io.stowage.optimizer.search;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.property.RequiredProperties;
import java.util.List;

/**
 * An alternative that consists of a physical operator and alternatives for its inputs. It claims no
 * more order than was required, so that no task merges runs needlessly.
 *
 * @param cost of this operator alone
 * @param claim what it delivers. If that is any distribution, it delivers that of its first source.
 * @param sources the positions of the inputs whose rows it leaves in place
 */
public record OperatorAlternative(
    PhysicalOperator operator,
    List<PlanAlternative> inputs,
    double cost,
    OutputEstimate estimate,
    RequiredProperties claim,
    List<Integer> sources)
    implements PlanAlternative {
  private static final List<Integer> FIRST = List.of(0);

  /** An operator that leaves the rows of its only input in place. */
  public static OperatorAlternative over(
      PlanAlternative input,
      PhysicalOperator operator,
      double cost,
      OutputEstimate estimate,
      RequiredProperties claim) {
    return new OperatorAlternative(operator, List.of(input), cost, estimate, claim, FIRST);
  }

  public static OperatorAlternative leaf(
      PhysicalOperator operator, double cost, OutputEstimate estimate, RequiredProperties claim) {
    return new OperatorAlternative(operator, List.of(), cost, estimate, claim, List.of());
  }

  DeliveredProperties delivered(List<PhysicalPlan> plans) {
    List<Distribution> inherited = sources.stream().map(i -> plans.get(i).distribution()).toList();
    Distribution distribution =
        switch (claim.distribution()) {
          case RequiredDistribution.Any _ ->
              inherited.isEmpty() ? Distribution.SCATTERED : inherited.getFirst();
          case RequiredDistribution.Single _ -> Distribution.SINGLE;
          case RequiredDistribution.Replicated _ -> Distribution.REPLICATED;
          case RequiredDistribution.Routed(
                  Scheme scheme,
                  List<ColumnOrLiteral> keys,
                  boolean nullsTogether) ->
              new Distribution.Partitioned(
                  scheme, keys, nullsTogether || keepsNullsTogether(inherited));
        };
    return new DeliveredProperties(distribution, claim.order());
  }

  private static boolean keepsNullsTogether(List<Distribution> inherited) {
    return !inherited.isEmpty()
        && inherited.stream()
            .allMatch(d -> d instanceof Distribution.Partitioned p && p.nullsTogether());
  }
}
