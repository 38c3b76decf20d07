package io.stowage.coordinator.statement;

import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.OptimizerSettings;

/** A checked plan, with the settings and thresholds that are used to re-plan it as it runs. */
record PlanWithReplanSettings(
    CheckedPlan checked, OptimizerSettings settings, AdaptiveThresholds thresholds) {}
