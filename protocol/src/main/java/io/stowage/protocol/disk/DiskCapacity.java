package io.stowage.protocol.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds the size of the disk under a folder. */
public final class DiskCapacity {
  private DiskCapacity() {}

  /** The sum for folders on different disks. */
  public static long bytesOf(List<Path> folders) {
    return (long) folders.stream().mapToDouble(DiskCapacity::bytesOf).sum();
  }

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
