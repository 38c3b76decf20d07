package io.stowage.coordinator.workload;

import io.stowage.optimizer.advice.LayoutProposal;

/**
 * The exchanges of past jobs that one second layout would have removed.
 *
 * @param layoutVersion the version of the table that they read
 */
public record LayoutDemand(
    LayoutProposal layout, long layoutVersion, RecurrenceStatistics exchanges) {}
