package io.stowage.bench.faults.history;

/**
 * The number and the sum of the rows of one write. All those rows carry the write's tag, so a read
 * can tell which writes it sees.
 */
public record TaggedWriteSummary(long tag, long rows, long sum) {}
