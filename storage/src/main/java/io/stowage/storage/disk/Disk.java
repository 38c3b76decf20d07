package io.stowage.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** One of a worker's data folders, which stands for the disk that it is on. */
public final class Disk {
  /** More than any disk has, and small enough to be added up. */
  private static final long UNMEASURED = 1L << 52;

  private final Path folder;
  private final DiskPace pace = new DiskPace(System::nanoTime);
  private final DiskScheduler scheduler = new DiskScheduler(pace);
  private final AtomicBoolean trialUnderWay = new AtomicBoolean();
  private final AtomicLong syncsAtSample = new AtomicLong();
  private final AtomicLong syncsAtCheck = new AtomicLong();
  private volatile @Nullable FileStore fileStore;
  private final AtomicBoolean suspected = new AtomicBoolean();
  private volatile boolean probeFails;
  private volatile long freeBytes;
  private final LongAdder tempBytes = new LongAdder();

  /** Free space and temporary files together, at the last check. */
  private volatile long spareBytes = UNMEASURED;

  private volatile long capacity = UNMEASURED;

  /** What the file system called the folder at the first check. */
  private volatile @Nullable Object identity;

  Disk(Path folder) {
    this.folder = folder;
  }

  public Path folder() {
    return folder;
  }

  public DiskPace pace() {
    return pace;
  }

  /**
   * Samples its pace, and never waits. A disk that has synced nothing since the last sample syncs a
   * byte, so that an idle one shows when it turns slow and when it has recovered.
   */
  void samplePace(Executor threads) {
    pace.sample();
    long syncs = pace.syncs().endedCalls();
    // One of them may have been the last trial.
    if (syncs - syncsAtSample.getAndSet(syncs) <= 1 && trialUnderWay.compareAndSet(false, true)) {
      threads.execute(this::runTrial);
    }
  }

  private void runTrial() {
    try {
      syncAByte();
    } catch (IOException _) {
      suspect();
    } finally {
      trialUnderWay.set(false);
    }
  }

  /** Whether a sync has ended since the last call. If not, one that is under way is suspect. */
  boolean hasSyncedSinceLastCheck() {
    long syncs = pace.syncs().endedCalls();
    boolean hasSynced = syncs > syncsAtCheck.getAndSet(syncs);
    if (!hasSynced && pace.syncs().isBusy()) {
      suspect();
    }
    return hasSynced;
  }

  /** Notes an error that may be the whole disk's, so that its next check is thorough. */
  public void suspect() {
    suspected.set(true);
  }

  /** The room that tables have to grow, if temporary files made way. */
  long spareBytes() {
    return spareBytes;
  }

  /** The size of its file system, at the last check. */
  long capacity() {
    return capacity;
  }

  void addTempBytes(long more) {
    tempBytes.add(more);
  }

  DiskScheduler scheduler() {
    return scheduler;
  }

  /** As of the last check. */
  long freeBytes() {
    return freeBytes;
  }

  /**
   * Throws if the folder is gone, has been replaced or, once suspected, takes no synced write. It
   * may also hang.
   */
  void check() throws IOException {
    requireSameFolder();
    currentFreeBytes()
        .ifPresent(
            free -> {
              freeBytes = free;
              spareBytes = free + tempBytes.sum();
            });
    FileStore known = fileStore;
    if (known != null) {
      capacity = known.getTotalSpace();
    }
    if (suspected.getAndSet(false) || probeFails) {
      probeFails = true;
      syncAByte();
      probeFails = false;
    }
  }

  /** Empty if the system's list of mounts cannot be read, which says nothing of this disk. */
  OptionalLong currentFreeBytes() throws IOException {
    FileStore known = fileStore;
    if (known == null) {
      try {
        known = Files.getFileStore(folder);
        fileStore = known;
      } catch (IOException _) {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(known.getUsableSpace());
  }

  private void syncAByte() throws IOException {
    pace.syncs()
        .time(
            () -> {
              try (FileChannel probe =
                  FileChannel.open(
                      folder.resolve("probe"),
                      StandardOpenOption.CREATE,
                      StandardOpenOption.WRITE,
                      StandardOpenOption.DELETE_ON_CLOSE)) {
                pace.timeWrite(1, () -> probe.write(ByteBuffer.allocate(1)));
                probe.force(false);
              }
            });
  }

  /** An unmounted disk leaves its mount point behind, and a temporary file makes its folders. */
  private void requireSameFolder() throws IOException {
    Object first = identity;
    Object now = Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    if (first == null) {
      identity = now;
    } else if (!first.equals(now)) {
      throw new IOException("another folder has taken its place");
    }
  }
}
