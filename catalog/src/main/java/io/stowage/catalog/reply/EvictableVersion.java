package io.stowage.catalog.reply;

import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;

/**
 * A kept version whose retention was not set by hand. The figures are those of its {@link
 * HistoryEntry}.
 *
 * @param freedBytes by worker, of the files that are deleted if it ends
 * @param sharedFiles those that only other kept versions would then keep
 */
public record EvictableVersion(
    long serial,
    long keptUntil,
    long recordBytes,
    long heldBytes,
    Map<WorkerId, Long> freedBytes,
    List<SharedFile> sharedFiles) {
  /** A file that so many kept versions hold, with those of its holders that were asked for. */
  public record SharedFile(FileId id, int versions, long size, List<WorkerId> holders) {}
}
