package io.stowage.catalog.client;

import io.stowage.protocol.disk.OwnerOnlyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * The file that a backup of the catalog is written to before it takes its name. A new draft deletes
 * the others of that name. So of two backups that overlap, the earlier one, whose files the later
 * will release, cannot replace the later.
 */
record BackupFileDraft(Path path) implements Closeable {
  static BackupFileDraft of(Path file) throws IOException {
    String stem = file.getFileName() + ".part";
    Path own =
        OwnerOnlyFiles.newFile(
            file.toAbsolutePath()
                .resolveSibling(
                    stem + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong())));
    Pattern drafts = Pattern.compile(Pattern.quote(stem) + "\\p{XDigit}{16}");
    try (var others =
        Files.newDirectoryStream(
            own.getParent(),
            each -> !each.equals(own) && drafts.matcher(each.getFileName().toString()).matches())) {
      for (Path other : others) {
        Files.deleteIfExists(other);
      }
    }
    return new BackupFileDraft(own);
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
