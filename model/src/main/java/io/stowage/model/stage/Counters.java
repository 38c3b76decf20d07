package io.stowage.model.stage;

import io.stowage.model.type.Measure;

/**
 * The work that {@code system.jobs} reports, for a task or summed over many.
 *
 * @param shuffledBytes received through exchanges, in the fixed {@link Measure}. A broadcast counts
 *     in one task on each worker.
 * @param wireBytes the same deliveries as encoded and compressed
 * @param localWireBytes the part of those that a worker delivered to itself, which crossed no link
 */
public record Counters(
    long scannedRows,
    long sortedRows,
    long spilledBytes,
    long shuffledBytes,
    long wireBytes,
    long localWireBytes,
    long replicaBytes) {
  public static final Counters ZERO = new Counters(0, 0, 0, 0, 0, 0, 0);

  public Counters plus(Counters other) {
    return new Counters(
        scannedRows + other.scannedRows,
        sortedRows + other.sortedRows,
        spilledBytes + other.spilledBytes,
        shuffledBytes + other.shuffledBytes,
        wireBytes + other.wireBytes,
        localWireBytes + other.localWireBytes,
        replicaBytes + other.replicaBytes);
  }
}
