package io.stowage.protocol.link;

/** Identifies one shuffle partition of one task's output, as an {@link Arrangement} splits it. */
public record Lane(int task, int partition) {}
