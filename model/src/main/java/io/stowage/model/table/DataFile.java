package io.stowage.model.table;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * One sorted run of one partition.
 *
 * @param interval where the rows of a partitioned table's file are routed; otherwise everything
 * @param partition the partition of an unpartitioned table's file; otherwise zero
 * @param size bytes on disk
 * @param checksum CRC32C of the whole file
 * @param holders the workers known to have a synced copy
 * @param subpartition the value that all its rows have, if the table is subpartitioned
 */
public record DataFile(
    FileId id,
    RoutingInterval interval,
    int partition,
    long rows,
    long size,
    int checksum,
    List<WorkerId> holders,
    Optional<Value> subpartition) {
  public DataFile {
    holders = List.copyOf(holders);
  }

  /** A file of a table without subpartitions. */
  public DataFile(
      FileId id,
      RoutingInterval interval,
      int partition,
      long rows,
      long size,
      int checksum,
      List<WorkerId> holders) {
    this(id, interval, partition, rows, size, checksum, holders, Optional.empty());
  }

  public DataFile inSubpartition(Optional<Value> value) {
    return new DataFile(id, interval, partition, rows, size, checksum, holders, value);
  }

  /** The same file, as a part of an unpartitioned table. */
  public DataFile unrouted(int inPartition) {
    return new DataFile(
        id, RoutingInterval.ALL, inPartition, rows, size, checksum, holders, subpartition);
  }

  public DataFile inPartition(int other) {
    return new DataFile(id, interval, other, rows, size, checksum, holders, subpartition);
  }

  public DataFile heldBy(List<WorkerId> workers) {
    return new DataFile(id, interval, partition, rows, size, checksum, workers, subpartition);
  }
}
