package io.stowage.bench.reference;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary folder that is deleted, with its contents, when it is closed. */
public record TemporaryFolder(Path folder) implements AutoCloseable {
  private static final int MOST_TRIES = 3;

  public static TemporaryFolder in(Path parent) {
    try {
      return new TemporaryFolder(
          Files.createTempDirectory(Files.createDirectories(parent), "stowage-bench")
              .toAbsolutePath());
    } catch (IOException e) {
      throw new UncheckedIOException("could not make a temporary folder in " + parent, e);
    }
  }

  @Override
  public void close() {
    // A worker in this process may still be removing its last files when it has been closed.
    for (int tries = 1; Files.exists(folder); tries++) {
      try {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      } catch (IOException e) {
        if (tries == MOST_TRIES) {
          throw new UncheckedIOException("could not remove " + folder, e);
        }
      }
    }
  }
}
