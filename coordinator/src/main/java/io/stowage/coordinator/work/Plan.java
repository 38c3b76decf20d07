package io.stowage.coordinator.work;

import io.stowage.coordinator.run.Limits;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Settings;

/** A checked plan, with what it was planned under and will be planned again under as it runs. */
record Plan(CheckedPlan checked, Settings settings, Limits limits) {}
