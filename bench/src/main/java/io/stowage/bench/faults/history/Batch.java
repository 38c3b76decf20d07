package io.stowage.bench.faults.history;

/** The rows of one write, which all carry its tag: how many they are, and what they add up to. */
public record Batch(long tag, long rows, long sum) {}
