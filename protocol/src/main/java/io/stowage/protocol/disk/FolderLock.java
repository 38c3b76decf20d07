package io.stowage.protocol.disk;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Keeps a node's folder for one process. The operating system releases it when the process ends.
 */
public final class FolderLock implements AutoCloseable {
  private final FileChannel channel;

  private FolderLock(FileChannel channel) {
    this.channel = channel;
  }

  /** Creates the folder if it is missing. Throws if another node of this role is using it. */
  public static FolderLock take(Path folder, String role) {
    try {
      FolderLock lock =
          new FolderLock(
              FileChannel.open(
                  createDurably(folder.toAbsolutePath()).resolve(role + ".lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE));
      if (!lock.tryLock()) {
        lock.close();
        throw new StowageException(
            SqlState.IO_ERROR,
            "another %s is using %s; stop it, or choose another folder".formatted(role, folder));
      }
      return lock;
    } catch (IOException e) {
      throw new StowageException(SqlState.IO_ERROR, "cannot lock %s: %s".formatted(folder, e), e);
    }
  }

  private static Path createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      try (FileChannel above = FileChannel.open(parent)) {
        above.force(true);
      }
    }
    return folder;
  }

  private boolean tryLock() throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
