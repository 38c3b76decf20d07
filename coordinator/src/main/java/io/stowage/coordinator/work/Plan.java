package io.stowage.coordinator.work;

import io.stowage.coordinator.run.Limits;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Settings;

/** A checked plan, with the settings and thresholds that are used to re-plan it as it runs. */
record Plan(CheckedPlan checked, Settings settings, Limits limits) {}
