package io.stowage.coordinator.systemtables;

import io.stowage.catalog.client.Catalog;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.layout.ClusterShape;

/** Where the rows of system tables come from. */
public record SystemTableSources(
    Catalog catalog,
    WorkloadProfileUpdater workload,
    ClusterShape cluster,
    ClusterActivity activity) {}
