package io.stowage.catalog.request;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;

/**
 * A report about one worker's replicas of some files. The catalog ignores it unless that
 * incarnation of the worker still serves, and has discarded nothing since {@code asOf}.
 *
 * @param asOf a number that the catalog gave out before the replicas were made or examined: an
 *     attempt's number, or the {@code asOf} of a list of repairs or of garbage
 * @param intactOn in a report of damage, the holder that has just read its own replicas of them
 * @param intactNowhere that no holder could read them. All keep their replicas, and no patch may
 *     keep the files.
 */
public record ReplicaReport(
    WorkerId worker,
    long incarnation,
    long asOf,
    List<FileId> files,
    Optional<WorkerId> intactOn,
    boolean intactNowhere) {
  public ReplicaReport {
    files = List.copyOf(files);
  }

  public ReplicaReport(WorkerId worker, long incarnation, long asOf, List<FileId> files) {
    this(worker, incarnation, asOf, files, Optional.empty(), false);
  }

  /** The same report, naming the holder that has read the files. */
  public ReplicaReport relyingOn(Optional<WorkerId> reader) {
    return new ReplicaReport(worker, incarnation, asOf, files, reader, false);
  }

  public ReplicaReport asIntactNowhere() {
    return new ReplicaReport(worker, incarnation, asOf, files, Optional.empty(), true);
  }
}
