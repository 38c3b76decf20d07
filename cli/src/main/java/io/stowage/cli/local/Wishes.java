package io.stowage.cli.local;

import io.stowage.cli.node.Size;
import java.util.Optional;

/**
 * The options that {@code stowage up} was given. An option that is left out keeps its earlier
 * value, or else gets a default.
 */
public record Wishes(
    Optional<Integer> workers,
    Optional<Integer> coordinators,
    Optional<Integer> catalogs,
    Optional<Integer> workersPerMachine,
    Optional<Integer> workerCores,
    Optional<Size> workerMemory,
    Optional<Size> coordinatorMemory,
    Optional<Size> catalogMemory,
    Optional<Integer> maxQueued,
    Optional<Integer> copyDeadlineSeconds,
    int port) {}
