package io.stowage.cli.local;

import io.stowage.cli.node.MemorySize;
import java.util.Optional;

/**
 * The options that {@code stowage up} was given. An option that is left out keeps its earlier
 * value, or else gets a default.
 */
public record ClusterUpOptions(
    Optional<Integer> workers,
    Optional<Integer> coordinators,
    Optional<Integer> catalogs,
    Optional<Integer> workersPerMachine,
    Optional<Integer> workerCores,
    Optional<MemorySize> workerMemory,
    Optional<MemorySize> coordinatorMemory,
    Optional<MemorySize> catalogMemory,
    Optional<Integer> maxQueued,
    Optional<Integer> copyDeadlineSeconds,
    Optional<Integer> layoutBudgetPercent,
    int port) {}
