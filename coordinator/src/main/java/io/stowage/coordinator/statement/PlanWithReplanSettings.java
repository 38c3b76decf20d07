package io.stowage.coordinator.statement;

import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.coordinator.external.ExternalData;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;
import java.util.Optional;

/** A checked plan, with the settings and thresholds that are used to re-plan it as it runs. */
record PlanWithReplanSettings(
    CheckedPlan checked,
    OptimizerSettings settings,
    AdaptiveThresholds thresholds,
    ExternalData external,
    ColocationGroup group) {
  /** The same plan, whose write goes outside the cluster. */
  PlanWithReplanSettings writingTo(ExternalSink sink) {
    return new PlanWithReplanSettings(
        checked,
        settings,
        thresholds,
        new ExternalData(external.tables(), Optional.of(sink)),
        group);
  }

  /** An estimate. */
  long outputBytes() {
    return checked.plan().root().estimate().bytes();
  }
}
