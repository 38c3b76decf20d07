package io.stowage.protocol.link;

/** The rows that one task's piece has for one partition of an {@link Arrangement}, in order. */
public record Lane(int task, int partition) {}
