package io.stowage.optimizer.fold;

import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Sort;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the {@link Fold}s that a plan's joins allow, once its exchanges have been chosen. Rows that
 * are exchanged are folded by their senders, and again where those of all senders meet.
 */
public final class FoldPlacement {
  private FoldPlacement() {}

  public static PhysicalPlan apply(PhysicalPlan plan) {
    List<Fold> folds =
        plan.operator() instanceof PhysicalJoin joining ? joining.join().folds() : List.of();
    List<PhysicalPlan> inputs = new ArrayList<>();
    for (PhysicalPlan input : plan.inputs()) {
      PhysicalPlan placed = apply(input);
      inputs.add(
          folds.stream()
              .filter(fold -> fold.fits(input.columns()))
              .findAny()
              .map(fold -> folded(placed, fold))
              .orElse(placed));
    }
    return plan.withInputs(inputs);
  }

  /** The input of an exchange that has been materialized is sent as it is. */
  private static PhysicalPlan folded(PhysicalPlan rows, Fold fold) {
    if (!rows.delivered().order().stream().map(SortKey::column).allMatch(fold.keys()::contains)) {
      return rows;
    }
    if (rows.operator() instanceof Sort) {
      return rows.withInputs(List.of(folded(rows.input(), fold)));
    }
    PhysicalPlan input =
        rows.operator() instanceof Exchange
                && !(rows.input().operator() instanceof MaterializedScan)
            ? rows.withInputs(List.of(folded(rows.input(), fold)))
            : rows;
    return new PhysicalPlan(fold, List.of(input), input.delivered(), input.estimate());
  }
}
