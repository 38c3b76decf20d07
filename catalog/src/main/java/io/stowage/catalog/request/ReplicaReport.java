package io.stowage.catalog.request;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * A report about one worker's replicas of some files. The catalog ignores it unless that
 * incarnation of the worker still serves, and has discarded nothing since {@code asOf}.
 *
 * @param asOf a number that the catalog gave out before the replicas were made or examined: an
 *     attempt's number, or the {@code asOf} of a list of repairs or of garbage
 */
public record ReplicaReport(WorkerId worker, long incarnation, long asOf, List<FileId> files) {
  public ReplicaReport {
    files = List.copyOf(files);
  }
}
