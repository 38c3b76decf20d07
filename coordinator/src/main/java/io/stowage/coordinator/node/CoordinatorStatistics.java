package io.stowage.coordinator.node;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.activity.EndedJobTotals;
import io.stowage.coordinator.membership.WorkerCondition;
import io.stowage.model.table.WorkerId;
import java.util.Map;

/**
 * A coordinator's figures for monitoring. They come from its memory, so they can be read while the
 * catalog is down.
 */
public record CoordinatorStatistics(
    int runningJobs,
    int queuedJobs,
    EndedJobTotals ended,
    HistogramSnapshot jobTimes,
    ClusterTopology topology,
    Map<WorkerId, WorkerCondition> workers,
    int repairsUnderWay) {}
