package io.stowage.coordinator.run;

import io.stowage.catalog.job.Figures;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.type.Measure;
import java.util.Map;

/**
 * A plan that has run to its end.
 *
 * @param plan the plan as it was executed, after all re-planning
 * @param measured the output of each of its nodes, keyed by identity
 * @param figures the metrics, without the times spent queued and running or the bytes sent to the
 *     client; the planning time is that of the re-plans
 */
public record Run(
    Product product, JobPlan plan, Map<PhysicalPlan, Measure> measured, Figures figures) {}
