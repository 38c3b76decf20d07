package io.stowage.optimizer.rule;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.UnionAll;
import io.stowage.optimizer.memo.SecondLayoutReads;
import io.stowage.optimizer.property.RequiredDistribution;
import io.stowage.optimizer.search.OptimizationGoal;
import io.stowage.optimizer.search.PlanAlternative;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Implements a scan, and the filters and projections above it, by reading a second layout. The rows
 * that the layout lacks are read from the table and united with it. Only those rows ever move.
 */
final class SecondLayoutScanRule {
  private final SecondLayoutReads reads;

  SecondLayoutScanRule(SecondLayoutReads reads) {
    this.reads = reads;
  }

  /** The alternatives for a scan's goal that move no rows. */
  List<PlanAlternative> inPlace(OptimizationGoal goal) {
    List<PlanAlternative> alternatives = new ArrayList<>();
    for (SecondLayoutReads.Read read : reads.of(goal.group())) {
      if (read.isComplete()) {
        alternatives.add(OptimizationGoal.inPlace(read.parts().getFirst(), goal.required()));
      } else {
        alternatives.addAll(UnionImplementationRule.inPlace(goal, union(goal, read), read.parts()));
      }
    }
    return alternatives;
  }

  /**
   * The alternatives that bring the rows which a layout lacks to the layout's partitions. They may
   * be used only directly below an operator whose naive twin moves the same input.
   */
  List<PlanAlternative> movingMissingRows(OptimizationGoal goal) {
    if (!(goal.distribution() instanceof RequiredDistribution.Routed)) {
      return List.of();
    }
    return reads.of(goal.group()).stream()
        .filter(read -> !read.isComplete())
        .flatMap(
            read ->
                UnionImplementationRule.movingAllButFirst(goal, union(goal, read), read.parts())
                    .stream())
        .toList();
  }

  private static UnionAll union(OptimizationGoal goal, SecondLayoutReads.Read read) {
    List<Column> columns = goal.group().columns();
    return new UnionAll(columns, Collections.nCopies(read.parts().size(), columns));
  }
}
