package io.stowage.coordinator.systemtables;

import io.stowage.catalog.client.Catalog;
import io.stowage.coordinator.workload.WorkloadHistory;
import io.stowage.model.layout.ClusterShape;

/** Where the rows of system tables come from. */
public record SystemTableSources(Catalog catalog, WorkloadHistory workload, ClusterShape cluster) {}
