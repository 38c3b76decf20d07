package io.stowage.coordinator.adaptive;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.type.DataSize;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A plan that has run to its end.
 *
 * @param plan the plan as it was executed, after all re-planning
 * @param measured the output of each of its nodes, keyed by identity
 * @param metrics the metrics, without the times spent queued and running or the bytes sent to the
 *     client; the planning time is that of the re-plans
 * @param bytesGivenUp what a transformed plan had moved, if it gave way to the plain one
 */
public record ExecutedPlan(
    ExecutedPlanOutput output,
    JobPlan plan,
    Map<PhysicalPlan, DataSize> measured,
    JobMetrics metrics,
    OptionalLong bytesGivenUp) {}
