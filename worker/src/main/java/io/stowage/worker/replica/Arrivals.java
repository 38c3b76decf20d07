package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.Parcel;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.store.IncomingCopy;
import io.stowage.worker.transfer.LinkCompression;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Receives replicas of files from other workers, one chunk at a time. Between two chunks, a
 * transfer has at most one file open.
 */
public final class Arrivals implements AutoCloseable {
  private static final int MAX_OPEN_FILES = 1024;

  private final FileStore store;
  private final InstantSource clock;
  private final Map<Long, Unfinished> unfinished = new ConcurrentHashMap<>();

  private record Unfinished(FileId file, long offset, IncomingCopy copy, Instant since) {}

  public Arrivals(FileStore store, InstantSource clock) {
    this.store = store;
    this.clock = clock;
  }

  /** Writes a chunk, and returns once the files that it completes have been synced. */
  public void take(Parcel parcel) {
    List<FileId> completed = new ArrayList<>();
    try {
      for (Parcel.Part part : parcel.parts()) {
        write(parcel.transfer(), part);
        if (part.isLast()) {
          completed.add(part.file().id());
        }
      }
    } finally {
      // Also after a failure, since only synced files are ever collected as garbage.
      store.sync(completed);
    }
  }

  private void write(long transfer, Parcel.Part part) {
    IncomingCopy copy = continued(transfer, part);
    boolean continues = false;
    try {
      copy.write(expand(part));
      if (part.isLast()) {
        copy.complete();
      } else {
        long offset = part.offset() + part.length();
        unfinished.put(transfer, new Unfinished(part.file().id(), offset, copy, clock.instant()));
        continues = true;
      }
    } finally {
      if (!continues) {
        copy.close();
      }
    }
  }

  private static ByteBuffer expand(Parcel.Part part) {
    ByteBuffer bytes = part.bytes().duplicate();
    if (!part.isCompressed()) {
      return bytes;
    }
    byte[] compressed = new byte[bytes.remaining()];
    bytes.get(compressed);
    return ByteBuffer.wrap(LinkCompression.expand(compressed, part.length()));
  }

  private IncomingCopy continued(long transfer, Parcel.Part part) {
    Unfinished before = unfinished.remove(transfer);
    if (before != null) {
      if (before.file().equals(part.file().id()) && before.offset() == part.offset()) {
        return before.copy();
      }
      before.copy().close();
    }
    if (part.offset() > 0 || unfinished.size() >= MAX_OPEN_FILES) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "cannot take file %s from byte %d now; send it again"
              .formatted(part.file().id(), part.offset()));
    }
    return store.receive(part.file());
  }

  /** Discards the files of senders that have been silent since {@code cutoff}. */
  public void expire(Instant cutoff) {
    unfinished.forEach(
        (transfer, file) -> {
          if (file.since().isBefore(cutoff) && unfinished.remove(transfer, file)) {
            file.copy().close();
          }
        });
  }

  @Override
  public void close() {
    expire(Instant.MAX);
  }
}
