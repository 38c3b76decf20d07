package io.stowage.protocol.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the size of the disk under a folder. */
public final class DiskCapacity {
  private DiskCapacity() {}

  /** Creates the folder if necessary. A disk that does not report its size counts as unlimited. */
  public static long bytesOf(Path folder) {
    try {
      return Files.getFileStore(Files.createDirectories(folder)).getTotalSpace();
    } catch (IOException | UnsupportedOperationException _) {
      // Whatever is wrong with the disk is reported by the first write.
      return Long.MAX_VALUE;
    }
  }
}
