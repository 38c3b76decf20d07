package io.stowage.catalog.paging;

import java.io.IOError;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps immutable byte arrays for as long as anything refers to them. They stay in the heap up to a
 * budget, and the rest go to a {@link ScratchStore}.
 *
 * <p>The file is no part of the catalog's durable state: the log and the snapshots have everything.
 * If it cannot be written or read, an {@link IOError} is thrown. That is no rejection of a command,
 * which all members would have to share. The member stops, and loads its state again.
 */
public final class BytePager {
  /** An array of this size takes hardly more of the heap than a reference into the file. */
  private static final int MOST_UNPAGED_BYTES = 512;

  private static final int HEAP_SHARE = 16;
  private static final Cleaner CLEANER = Cleaner.create();

  private static volatile BytePager current =
      inFolder(Path.of(System.getProperty("java.io.tmpdir")));

  private final Path folder;
  private final long budget;
  private final AtomicLong residentBytes = new AtomicLong();
  private final AtomicLong lastKey = new AtomicLong();
  private volatile @Nullable ScratchStore store;

  BytePager(Path folder, long budget) {
    this.folder = folder;
    this.budget = budget;
  }

  private static BytePager inFolder(Path folder) {
    return new BytePager(folder, Runtime.getRuntime().maxMemory() / HEAP_SHARE);
  }

  /** The pager for new arrays. There is one for the process, as there is one heap. */
  static BytePager current() {
    return current;
  }

  /**
   * Gives new arrays a new file in this folder. The last file is closed once its arrays are unused.
   */
  public static BytePager startIn(Path folder) {
    return start(inFolder(folder));
  }

  /** Likewise, with another budget than a share of the heap. */
  public static BytePager startIn(Path folder, long budget) {
    return start(new BytePager(folder, budget));
  }

  private static BytePager start(BytePager pager) {
    current = pager;
    return pager;
  }

  /** Whether some of its arrays are lost. */
  public boolean isBroken() {
    ScratchStore opened = store;
    return opened != null && opened.isBroken();
  }

  /** Neither this array nor any that the result returns may be modified. */
  Supplier<byte[]> keep(byte[] bytes) {
    return keep(bytes, budget);
  }

  /** Likewise, for an array that should leave half of the budget to the others. */
  Supplier<byte[]> keepRarelyRead(byte[] bytes) {
    return keep(bytes, budget / 2);
  }

  private Supplier<byte[]> keep(byte[] bytes, long mostResident) {
    int length = bytes.length;
    if (length <= MOST_UNPAGED_BYTES) {
      return () -> bytes;
    }
    AtomicLong resident = residentBytes;
    if (resident.get() + length <= mostResident) {
      resident.addAndGet(length);
      CLEANER.register(bytes, () -> resident.addAndGet(-length));
      return () -> bytes;
    }
    try {
      return new PagedArray(opened(), lastKey.incrementAndGet(), bytes);
    } catch (IOException | RuntimeException e) {
      throw new IOError(e);
    }
  }

  private synchronized ScratchStore opened() throws IOException {
    ScratchStore opened = store;
    if (opened == null) {
      opened = new ScratchStore(folder, Math.clamp((budget / 2) >> 20, 1, 1024));
      CLEANER.register(this, opened::close);
      store = opened;
    }
    return opened;
  }

  private static int checksumOf(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /**
   * An array in the file. A loop over it reads it once, and again only after a garbage collection.
   */
  private final class PagedArray implements Supplier<byte[]> {
    private final long key;
    private final int checksum;
    private volatile WeakReference<byte[]> lastRead;

    PagedArray(ScratchStore file, long key, byte[] bytes) {
      this.key = key;
      checksum = checksumOf(bytes);
      lastRead = new WeakReference<>(bytes);
      file.put(key, bytes);
      CLEANER.register(this, () -> file.remove(key));
    }

    @Override
    public byte[] get() {
      byte[] bytes = lastRead.get();
      if (bytes == null) {
        bytes = read(Objects.requireNonNull(store));
        lastRead = new WeakReference<>(bytes);
      }
      return bytes;
    }

    private byte[] read(ScratchStore file) {
      try {
        byte[] bytes = file.get(key);
        if (checksumOf(bytes) != checksum) {
          throw new IOException("a list of files was damaged on the disk of " + folder);
        }
        return bytes;
      } catch (IOException | RuntimeException e) {
        file.close();
        throw new IOError(e);
      } finally {
        Reference.reachabilityFence(this);
      }
    }
  }
}
