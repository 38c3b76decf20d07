package io.stowage.storage.store;

import io.stowage.model.metric.WorkCounter;
import io.stowage.model.table.FileId;
import io.stowage.storage.disk.Disk;
import io.stowage.storage.disk.DiskErrors;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * A file under a temporary name. It gets its final name only after its bytes are on disk, so a
 * power cut cannot leave a partial file under a final name.
 */
final class UnsyncedFile {
  static final String SUFFIX = ".draft";

  private final FileId id;
  private final Disk disk;
  private final Path path;
  private State state = State.DRAFT;

  private enum State {
    DRAFT,
    NAMED,
    DISCARDED
  }

  UnsyncedFile(FileId id, Disk disk, Path path) {
    this.disk = disk;
    this.id = id;
    this.path = path;
  }

  FileId id() {
    return id;
  }

  Disk disk() {
    return disk;
  }

  Path path() {
    return path;
  }

  /** Forces the bytes to disk and renames the file. The new name is not durable yet. */
  synchronized void forceAndRename(Path name) {
    if (state == State.DISCARDED) {
      throw DamagedFileException.missing(id);
    }
    if (state == State.DRAFT) {
      try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
        WorkCounter.SYNCS.increment();
        disk.pace().syncs().time(() -> channel.force(false));
        Files.move(path, name, StandardCopyOption.ATOMIC_MOVE);
        state = State.NAMED;
      } catch (IOException e) {
        // A failed sync may drop the unwritten pages, and a second one would then report success.
        disk.suspect();
        discard();
        throw DiskErrors.of("sync file " + id, e);
      }
    }
  }

  synchronized void discard() {
    state = State.DISCARDED;
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw DiskErrors.of("delete file " + id, e);
    }
  }
}
