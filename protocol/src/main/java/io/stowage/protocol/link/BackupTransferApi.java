package io.stowage.protocol.link;

import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import java.util.List;

/**
 * Moves stored files between a worker and a backup, whose folder is the location's own URL. Both
 * calls block, check every file's checksum, and may be repeated.
 */
public interface BackupTransferApi {
  /** A file, and the URL of its copy in the backup. */
  record BackupFile(DataFile file, String url) {}

  /**
   * Returns once each copy has been read and found whole. The result is the number of those that
   * had to be sent first, because they were missing or damaged.
   */
  int upload(Location backup, List<BackupFile> files);

  /** Returns once the files are synced. */
  void download(Location backup, List<BackupFile> files);
}
