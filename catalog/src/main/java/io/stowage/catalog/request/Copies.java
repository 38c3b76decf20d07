package io.stowage.catalog.request;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * One worker's copies of some files. A report about them is ignored unless the incarnation still
 * serves, and the worker has discarded nothing since {@code asOf}.
 *
 * @param asOf a number that the catalog gave out before the copies were made or examined: an
 *     attempt's, or that of a list of repairs or a verdict on garbage
 */
public record Copies(WorkerId worker, long incarnation, long asOf, List<FileId> files) {
  public Copies {
    files = List.copyOf(files);
  }
}
