package io.stowage.bench.reference;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary folder that is deleted, with its contents, when it is closed. */
public record TemporaryFolder(Path folder) implements AutoCloseable {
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
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("could not remove " + folder, e);
    }
  }
}
