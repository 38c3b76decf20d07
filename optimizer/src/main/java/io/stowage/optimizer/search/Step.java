package io.stowage.optimizer.search;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.property.Delivered;
import io.stowage.model.property.Distribution;
import io.stowage.optimizer.estimate.Estimate;
import io.stowage.optimizer.property.Required;
import io.stowage.optimizer.property.Wanted;
import java.util.List;

/**
 * An alternative that consists of a physical operator and alternatives for its inputs. It claims no
 * more order than was required, so that no task merges runs needlessly.
 *
 * @param cost of this operator alone
 * @param claim what it delivers. If that is any distribution, it delivers that of its first source.
 * @param sources the positions of the inputs whose rows it leaves in place
 */
public record Step(
    PhysicalOperator operator,
    List<Recipe> inputs,
    double cost,
    Estimate estimate,
    Required claim,
    List<Integer> sources)
    implements Recipe {
  private static final List<Integer> FIRST = List.of(0);

  /** An operator that leaves the rows of its only input in place. */
  public static Step over(
      Recipe input, PhysicalOperator operator, double cost, Estimate estimate, Required claim) {
    return new Step(operator, List.of(input), cost, estimate, claim, FIRST);
  }

  public static Step leaf(
      PhysicalOperator operator, double cost, Estimate estimate, Required claim) {
    return new Step(operator, List.of(), cost, estimate, claim, List.of());
  }

  Delivered delivered(List<PhysicalPlan> plans) {
    List<Distribution> inherited = sources.stream().map(i -> plans.get(i).distribution()).toList();
    Distribution distribution =
        switch (claim.distribution()) {
          case Wanted.Any _ -> inherited.isEmpty() ? Distribution.SCATTERED : inherited.getFirst();
          case Wanted.Single _ -> Distribution.SINGLE;
          case Wanted.Replicated _ -> Distribution.REPLICATED;
          case Wanted.Routed(Scheme scheme, List<Operand> keys, boolean nullsTogether) ->
              new Distribution.Partitioned(
                  scheme, keys, nullsTogether || keepsNullsTogether(inherited));
        };
    return new Delivered(distribution, claim.order());
  }

  private static boolean keepsNullsTogether(List<Distribution> inherited) {
    return !inherited.isEmpty()
        && inherited.stream()
            .allMatch(d -> d instanceof Distribution.Partitioned p && p.nullsTogether());
  }
}
