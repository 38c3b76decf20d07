package io.stowage.protocol.link;

/**
 * Identifies one shuffle partition of one task's output, as an {@link ShuffleReadSpec} splits it.
 */
public record ShufflePartitionId(int task, int partition) {}
