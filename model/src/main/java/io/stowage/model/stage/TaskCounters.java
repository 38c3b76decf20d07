package io.stowage.model.stage;

import io.stowage.model.type.DataSize;

/**
 * The work that {@code system.jobs} reports, for a task or summed over many.
 *
 * @param shuffledBytes received through exchanges, in the fixed {@link DataSize}. A broadcast
 *     counts in one task on each worker.
 * @param wireBytes the same deliveries as encoded and compressed
 * @param localWireBytes the part of those that a worker delivered to itself, which crossed no link
 * @param cpuMicros the processor time of the workers' tasks
 * @param peakMemoryBytes the most that the job's operators held at once on one worker
 */
public record TaskCounters(
    long scannedRows,
    long sortedRows,
    long spilledBytes,
    long shuffledBytes,
    long wireBytes,
    long localWireBytes,
    long replicaBytes,
    long cpuMicros,
    long peakMemoryBytes) {
  public static final TaskCounters ZERO = new TaskCounters(0, 0, 0, 0, 0, 0, 0);

  /** Rows and bytes alone. */
  public TaskCounters(
      long scannedRows,
      long sortedRows,
      long spilledBytes,
      long shuffledBytes,
      long wireBytes,
      long localWireBytes,
      long replicaBytes) {
    this(
        scannedRows,
        sortedRows,
        spilledBytes,
        shuffledBytes,
        wireBytes,
        localWireBytes,
        replicaBytes,
        0,
        0);
  }

  public static TaskCounters ofUsage(long cpuMicros, long peakMemoryBytes) {
    return new TaskCounters(0, 0, 0, 0, 0, 0, 0, cpuMicros, peakMemoryBytes);
  }

  /** What remains of work that was repeated, or that only passed rows on. */
  public TaskCounters usage() {
    return ofUsage(cpuMicros, peakMemoryBytes);
  }

  public TaskCounters withShuffledBytes(long bytes) {
    return new TaskCounters(
        scannedRows,
        sortedRows,
        spilledBytes,
        bytes,
        wireBytes,
        localWireBytes,
        replicaBytes,
        cpuMicros,
        peakMemoryBytes);
  }

  public TaskCounters plus(TaskCounters other) {
    return new TaskCounters(
        scannedRows + other.scannedRows,
        sortedRows + other.sortedRows,
        spilledBytes + other.spilledBytes,
        shuffledBytes + other.shuffledBytes,
        wireBytes + other.wireBytes,
        localWireBytes + other.localWireBytes,
        replicaBytes + other.replicaBytes,
        cpuMicros + other.cpuMicros,
        Math.max(peakMemoryBytes, other.peakMemoryBytes));
  }
}
