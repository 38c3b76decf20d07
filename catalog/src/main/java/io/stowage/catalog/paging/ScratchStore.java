package io.stowage.catalog.paging;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.type.ByteArrayDataType;
import org.h2.mvstore.type.LongDataType;
import org.jspecify.annotations.Nullable;

/**
 * Byte arrays by number, in a file that has no name and so ends with its process. Safe for many
 * threads.
 */
final class ScratchStore implements AutoCloseable {
  private static final int WRITE_BUFFER_KILOBYTES = 2048;

  /** Values are read one at a time, so few should share a page. */
  private static final int VALUES_PER_PAGE = 8;

  private final MVStore store;
  private final MVMap<Long, byte[]> values;

  ScratchStore(Path folder, int cacheMegabytes) throws IOException {
    Path file = Files.createTempFile(folder, "file-lists", ".scratch");
    try {
      store =
          new MVStore.Builder()
              .fileName(file.toString())
              .cacheSize(cacheMegabytes)
              .cacheConcurrency(1)
              .autoCommitBufferSize(WRITE_BUFFER_KILOBYTES)
              .keysPerPage(VALUES_PER_PAGE)
              .open();
    } finally {
      Files.delete(file);
    }
    // Nothing is ever recovered from the file, so space can be used again at once.
    store.setRetentionTime(0);
    store.setVersionsToKeep(0);
    values =
        store.openMap(
            "values",
            new MVMap.Builder<Long, byte[]>()
                .keyType(LongDataType.INSTANCE)
                .valueType(ByteArrayDataType.INSTANCE));
  }

  void put(long key, byte[] value) {
    var _ = inOneVersion(() -> values.put(key, value));
  }

  byte[] get(long key) {
    return Objects.requireNonNull(inOneVersion(() -> values.get(key)));
  }

  void remove(long key) {
    var _ = inOneVersion(() -> values.remove(key));
  }

  /** The store closes itself when a write fails. */
  boolean isBroken() {
    return store.isClosed() || store.getPanicException() != null;
  }

  /** Keeps the pages that an operation may read from being overwritten. */
  private byte @Nullable [] inOneVersion(Supplier<byte @Nullable []> operation) {
    MVStore.TxCounter version = store.registerVersionUsage();
    // An interrupt would close the file.
    boolean interrupted = Thread.interrupted();
    try {
      return operation.get();
    } finally {
      store.deregisterVersionUsage(version);
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() {
    store.closeImmediately();
  }
}
