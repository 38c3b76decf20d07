package io.stowage.model.table;

import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One sorted run of one partition.
 *
 * @param interval where the rows of a partitioned table's file are routed; otherwise everything
 * @param partition the partition of an unpartitioned table's file; otherwise zero
 * @param size bytes on disk
 * @param checksum CRC32C of the whole file
 * @param rows not counting those that have been deleted
 * @param holders the workers known to have a synced copy
 * @param subpartition the value that all its rows have, if the table is subpartitioned
 * @param deletionVector the small file that lists the positions of its deleted rows, if it has any.
 *     That file's {@code rows} are the number of those positions.
 */
public record DataFile(
    FileId id,
    RoutingInterval interval,
    int partition,
    long rows,
    long size,
    int checksum,
    List<WorkerId> holders,
    Optional<Value> subpartition,
    Optional<DataFile> deletionVector) {
  public DataFile {
    holders = List.copyOf(holders);
  }

  /** A file without a subpartition and without deleted rows. */
  public DataFile(
      FileId id,
      RoutingInterval interval,
      int partition,
      long rows,
      long size,
      int checksum,
      List<WorkerId> holders) {
    this(
        id, interval, partition, rows, size, checksum, holders, Optional.empty(), Optional.empty());
  }

  public DataFile inSubpartition(Optional<Value> value) {
    return new DataFile(
        id, interval, partition, rows, size, checksum, holders, value, deletionVector);
  }

  /** The same file, as a part of an unpartitioned table. */
  public DataFile unrouted(int inPartition) {
    return new DataFile(
        id,
        RoutingInterval.ALL,
        inPartition,
        rows,
        size,
        checksum,
        holders,
        subpartition,
        deletionVector);
  }

  public DataFile inPartition(int other) {
    return new DataFile(
        id, interval, other, rows, size, checksum, holders, subpartition, deletionVector);
  }

  /** The same file, with its interval and then that of its deletion vector mapped to others. */
  public DataFile withIntervals(UnaryOperator<RoutingInterval> mapping) {
    return new DataFile(
        id,
        mapping.apply(interval),
        partition,
        rows,
        size,
        checksum,
        holders,
        subpartition,
        deletionVector.map(vector -> vector.withIntervals(mapping)));
  }

  public DataFile heldBy(List<WorkerId> workers) {
    return new DataFile(
        id, interval, partition, rows, size, checksum, workers, subpartition, deletionVector);
  }

  /** The same file with another deletion vector, which replaces the one that it has. */
  public DataFile withDeletionVector(Optional<DataFile> vector) {
    long live = storedRows() - vector.map(DataFile::rows).orElse(0L);
    return new DataFile(
        id, interval, partition, live, size, checksum, holders, subpartition, vector);
  }

  public LiveRowsId liveRowsId() {
    return new LiveRowsId(id, deletionVector.map(DataFile::id));
  }

  /**
   * Only those of its rows that a later version of its lineage has lost, for scanning. A vector is
   * taken away from another just as from a data file, so this is {@code file - (file - (later -
   * earlier))}.
   */
  public DataFile rowsLostIn(DataFile later) {
    DataFile lost = later.deletionVector.orElseThrow().withDeletionVector(deletionVector);
    return withDeletionVector(Optional.of(withDeletionVector(Optional.of(lost))));
  }

  /** The same file, as a worker that holds it and its deletion vector needs to know it. */
  public DataFile withoutHolders() {
    return heldBy(List.of()).withDeletionVector(deletionVector.map(DataFile::withoutHolders));
  }

  /** Only what it takes to copy or verify the file's bytes. An interval's bounds may be long. */
  public DataFile forCopying() {
    return new DataFile(id, RoutingInterval.ALL, 0, rows, size, checksum, holders);
  }

  /** Whether it is known to be on one copyset, of which fewer than three can read it. */
  public boolean lacksThirdCopy() {
    return !holders.isEmpty() && holders.size() <= 3 && readers().size() < 3;
  }

  public long deletedRows() {
    return deletionVector.isEmpty() ? 0 : deletionVector.get().rows();
  }

  /** The rows that were written to it, whether or not they have been deleted since. */
  public long storedRows() {
    return rows + deletedRows();
  }

  /** What is on disk for it: the file as it was written, and then its deletion vector. */
  public Stream<DataFile> storedFiles() {
    return deletionVector.isEmpty()
        ? Stream.of(this)
        : Stream.concat(
            Stream.of(withDeletionVector(Optional.empty())), deletionVector.get().storedFiles());
  }

  /** The workers that can read it, which takes its deletion vector too. */
  public List<WorkerId> readers() {
    return deletionVector.isEmpty()
        ? holders
        : holders.stream().filter(Set.copyOf(deletionVector.get().readers())::contains).toList();
  }
}
