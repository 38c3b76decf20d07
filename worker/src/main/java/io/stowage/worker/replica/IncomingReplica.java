package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.ReplicaFileWriter;
import io.stowage.worker.transfer.LinkCompression;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica that is being received. Its parts may arrive in any order, and each waits for its turn,
 * so that one thread at a time writes and the file only grows at its end.
 */
final class IncomingReplica {
  private final LocalDataFileStore store;
  private final Map<Long, CompletableFuture<Boolean>> turns = new HashMap<>();
  private @Nullable ReplicaFileWriter copy;
  private long written;
  private boolean writing;
  private boolean ended;
  private volatile Instant lastHeard;

  IncomingReplica(LocalDataFileStore store, Instant now) {
    this.store = store;
    this.lastHeard = now;
  }

  static StowageException refusal(FileTransferChunk.Part part) {
    return new StowageException(
        SqlState.INSUFFICIENT_RESOURCES,
        "cannot take file %s from byte %d now; send it again"
            .formatted(part.file(), part.offset()));
  }

  /** Completes when the bytes before a part have been written, or never will be. */
  synchronized CompletableFuture<Boolean> turnOf(FileTransferChunk.Part part, Instant now) {
    lastHeard = now;
    return ended || part.offset() <= written
        ? CompletableFuture.completedFuture(true)
        : turns.computeIfAbsent(part.offset(), _ -> new CompletableFuture<>());
  }

  boolean silentSince(Instant cutoff) {
    return lastHeard.isBefore(cutoff);
  }

  /** Writes a part if it is its turn. The last one completes the file, which is not yet synced. */
  void write(FileTransferChunk.Part part) {
    begin(part);
    boolean continues = false;
    try {
      if (copy == null) {
        copy = store.receive(part.file());
      }
      copy.write(expand(part));
      if (part.isLast()) {
        copy.complete(part.end(), part.checksum().orElseThrow());
      } else {
        continues = true;
      }
    } finally {
      if (!advance(part.end(), continues)) {
        end();
      }
    }
  }

  private synchronized void begin(FileTransferChunk.Part part) {
    if (ended || writing || part.offset() != written) {
      throw refusal(part);
    }
    writing = true;
  }

  /** Returns whether more parts may follow. */
  private synchronized boolean advance(long end, boolean continues) {
    writing = false;
    written = end;
    ended |= !continues;
    Optional.ofNullable(turns.remove(end)).ifPresent(next -> next.complete(true));
    return !ended;
  }

  /** Takes no more parts, and discards the file unless it is complete. */
  void end() {
    ReplicaFileWriter idle = null;
    synchronized (this) {
      ended = true;
      turns.values().forEach(turn -> turn.complete(false));
      if (!writing) {
        idle = copy;
        copy = null;
      }
    }
    if (idle != null) {
      idle.close();
    }
  }

  private static ByteBuffer expand(FileTransferChunk.Part part) {
    ByteBuffer bytes = part.bytes().duplicate();
    if (!part.isCompressed()) {
      return bytes;
    }
    byte[] compressed = new byte[bytes.remaining()];
    bytes.get(compressed);
    return ByteBuffer.wrap(LinkCompression.expand(compressed, part.length()));
  }
}
