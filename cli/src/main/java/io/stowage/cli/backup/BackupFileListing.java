package io.stowage.cli.backup;

import io.stowage.model.table.DataFile;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;

/**
 * The copies of data files that a backup folder had at one moment. A copy is named for its file's
 * id, size and checksum, and for the backup or sweep after which it was sent, if there was one.
 *
 * <p>That last part keeps a deletion from striking a later backup, however late it arrives:
 *
 * <pre>
 * backup A   has the file f            sends f
 * backup B   lacks it, with --keep 1   deletes A, and is paused before it deletes f
 * backup C   has it again              sends f.B, since B does not name f
 * </pre>
 *
 * @param prefix of all their URLs
 * @param sizes by URL
 */
record BackupFileListing(String prefix, NavigableMap<String, Long> sizes) {
  /** The URLs of a file's copies, newest first. */
  List<String> copiesOf(DataFile file) {
    // The slash is the character after the dot.
    return List.copyOf(sizes.subMap(stemOf(file), stemOf(file) + "/").keySet()).reversed();
  }

  /** Likewise, of those that have the right size. */
  List<String> fullCopiesOf(DataFile file) {
    return copiesOf(file).stream()
        .filter(url -> sizes.getOrDefault(url, -1L) == file.size())
        .toList();
  }

  /** Where a copy belongs that is sent after this backup. */
  String urlAfter(Optional<String> backup, DataFile file) {
    return stemOf(file) + backup.map(name -> "." + name).orElse("");
  }

  private String stemOf(DataFile file) {
    return prefix
        + file.id()
        + "-"
        + file.size()
        + "-"
        + HexFormat.of().toHexDigits(file.checksum());
  }
}
