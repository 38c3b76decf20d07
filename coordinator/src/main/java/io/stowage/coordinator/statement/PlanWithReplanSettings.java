package io.stowage.coordinator.statement;

import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.coordinator.adaptive.ExtraOperators;
import io.stowage.coordinator.external.ExternalData;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import java.util.List;
import java.util.Optional;

/** A checked plan, with the settings and thresholds that are used to re-plan it as it runs. */
record PlanWithReplanSettings(
    CheckedPlan checked,
    OptimizerSettings settings,
    AdaptiveThresholds thresholds,
    ExternalData external,
    ColocationGroup group,
    ExtraOperators extras) {
  /** The same plan, whose write goes outside the cluster. */
  PlanWithReplanSettings writingTo(ExternalSink sink) {
    return new PlanWithReplanSettings(
        checked,
        settings,
        thresholds,
        new ExternalData(external.tables(), Optional.of(sink)),
        group,
        extras);
  }

  /** The same plan as a part of a patch. Planning it again could add an exchange too late. */
  PlanWithReplanSettings inPatch(ExtraOperators beyondFullRun) {
    return new PlanWithReplanSettings(
        checked, settings, thresholds.withoutReplanning(), external, group, beyondFullRun);
  }

  PlanWithReplanSettings withoutSplits() {
    return new PlanWithReplanSettings(
        checked, settings, thresholds.withoutSplits(), external, group, extras);
  }

  /** The same query of one stage, of which each task returns up to so many different rows. */
  PlanWithReplanSettings distinctInEachTask(int most) {
    PhysicalPlan root = checked.plan().root();
    PhysicalPlan groups =
        PhysicalPlan.scattered(
            new HashAggregate(Aggregate.of(root.columns(), List.of())), root.input());
    var plan =
        new JobPlan(
            checked.plan().materialized(),
            PhysicalPlan.scattered(
                root.operator(), PhysicalPlan.scattered(new PartialLimit(most), groups)));
    return new PlanWithReplanSettings(
        new CheckedPlan(
            checked.query(),
            plan,
            checked.assumptions(),
            checked.transformations(),
            checked.cost(),
            checked.alternativesTried(),
            checked.budgetExhausted(),
            Optional.empty()),
        settings,
        thresholds,
        external,
        group,
        extras);
  }

  /** An estimate. */
  long outputBytes() {
    return checked.plan().root().estimate().bytes();
  }
}
