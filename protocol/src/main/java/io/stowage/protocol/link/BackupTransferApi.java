package io.stowage.protocol.link;

import io.stowage.model.external.Location;
import io.stowage.model.table.DataFile;
import java.util.HexFormat;
import java.util.List;

/**
 * Moves stored files between a worker and a backup, whose folder is the location's own URL. Both
 * calls block, check every file's checksum, and may be repeated.
 */
public interface BackupTransferApi {
  void upload(Location backup, List<DataFile> files);

  /** Returns once the files are synced. */
  void download(Location backup, List<DataFile> files);

  /** The prefix of the URLs of all files in a backup. */
  static String filesIn(Location backup) {
    return backup.url() + "/files/";
  }

  /** The size and the checksum keep apart the files of clusters that use one folder in turn. */
  static String urlOf(Location backup, DataFile file) {
    return filesIn(backup)
        + file.id()
        + "-"
        + file.size()
        + "-"
        + HexFormat.of().toHexDigits(file.checksum());
  }
}
