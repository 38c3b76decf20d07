package io.stowage.model.table;

import io.stowage.model.layout.RoutingInterval;
import java.util.List;

/**
 * One sorted run of one partition.
 *
 * @param interval where the rows of a partitioned table's file are routed; otherwise everything
 * @param partition the partition of an unpartitioned table's file; otherwise zero
 * @param size bytes on disk
 * @param checksum CRC32C of the whole file
 * @param holders the workers known to have a synced copy
 */
public record DataFile(
    FileId id,
    RoutingInterval interval,
    int partition,
    long rows,
    long size,
    int checksum,
    List<WorkerId> holders) {
  public DataFile {
    holders = List.copyOf(holders);
  }

  public DataFile inPartition(int other) {
    return new DataFile(id, interval, other, rows, size, checksum, holders);
  }

  public DataFile heldBy(List<WorkerId> workers) {
    return new DataFile(id, interval, partition, rows, size, checksum, workers);
  }
}
