package io.stowage.bench.systems;

/** A job's costs, with the meanings of the same columns of {@code system.jobs}. */
public record Costs(
    double planningMs,
    long shuffledBytes,
    long naiveBytes,
    long wireBytes,
    long replicaBytes,
    long sortedRows,
    long scannedRows) {
  public static final Costs NONE = new Costs(0, 0, 0, 0, 0, 0, 0);

  public Costs plus(Costs other) {
    return new Costs(
        planningMs + other.planningMs,
        shuffledBytes + other.shuffledBytes,
        naiveBytes + other.naiveBytes,
        wireBytes + other.wireBytes,
        replicaBytes + other.replicaBytes,
        sortedRows + other.sortedRows,
        scannedRows + other.scannedRows);
  }
}
