package io.stowage.cli.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A place for an image of the catalog that no other account can read, and that is deleted after
 * use.
 */
record ScratchFile(Path folder) implements Closeable {
  static ScratchFile create() throws IOException {
    return new ScratchFile(Files.createTempDirectory("stowage-backup"));
  }

  Path path() {
    return folder.resolve("catalog");
  }

  @Override
  public void close() throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
