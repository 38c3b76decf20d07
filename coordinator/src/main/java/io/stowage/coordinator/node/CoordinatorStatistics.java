package io.stowage.coordinator.node;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.activity.EndedJobTotals;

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
    int repairsUnderWay) {}
