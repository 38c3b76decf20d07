package io.stowage.protocol.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the size of the disk under a folder. */
public final class DiskCapacity {
  private DiskCapacity() {}

  /** Makes the folder if need be. A disk that does not say counts as endless. */
  public static long bytesOf(Path folder) {
    try {
      return Files.getFileStore(Files.createDirectories(folder)).getTotalSpace();
    } catch (IOException | UnsupportedOperationException _) {
      // Whatever is wrong with the disk is reported by the first write.
      return Long.MAX_VALUE;
    }
  }
}
