package io.stowage.model.stage;

import io.stowage.model.type.DataSize;

/**
 * The work that {@code system.jobs} reports, for a task or summed over many.
 *
 * @param shuffledBytes received through exchanges, in the fixed {@link DataSize}. A broadcast
 *     counts in one task on each worker.
 * @param wireBytes the same deliveries as encoded and compressed
 * @param localWireBytes the part of those that a worker delivered to itself, which crossed no link
 */
public record TaskCounters(
    long scannedRows,
    long sortedRows,
    long spilledBytes,
    long shuffledBytes,
    long wireBytes,
    long localWireBytes,
    long replicaBytes) {
  public static final TaskCounters ZERO = new TaskCounters(0, 0, 0, 0, 0, 0, 0);

  public TaskCounters withShuffledBytes(long bytes) {
    return new TaskCounters(
        scannedRows, sortedRows, spilledBytes, bytes, wireBytes, localWireBytes, replicaBytes);
  }

  public TaskCounters plus(TaskCounters other) {
    return new TaskCounters(
        scannedRows + other.scannedRows,
        sortedRows + other.sortedRows,
        spilledBytes + other.spilledBytes,
        shuffledBytes + other.shuffledBytes,
        wireBytes + other.wireBytes,
        localWireBytes + other.localWireBytes,
        replicaBytes + other.replicaBytes);
  }
}
