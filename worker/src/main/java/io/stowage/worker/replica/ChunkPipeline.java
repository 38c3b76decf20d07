package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.FileTransferChunk;
import io.stowage.protocol.link.TaskFaultException;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.rpc.FailureUnwrapper;
import io.stowage.worker.transfer.TransferScheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.DoublePredicate;

/**
 * Packs parts of files into chunks for one worker, and keeps several of those in flight, so that
 * the link stays full while the receiver writes and syncs. For one thread.
 */
final class ChunkPipeline implements AutoCloseable {
  private static final int PARTS_PER_CHUNK = 256;
  private static final int CHUNKS_IN_FLIGHT = 4;

  private final ReplicaSender sender;
  private final ReplicaSender.Route route;
  private final TransferScheduler.Rank rank;
  private final CompletableFuture<Void> promoted;
  private final DoublePredicate cancelled;
  private final long expectedBytes;
  private final Deque<SentChunk> inFlight = new ArrayDeque<>();
  private final List<FileTransferChunk.Part> parts = new ArrayList<>();
  private final List<OutgoingReplica> replicas = new ArrayList<>();
  private long unpackedBytes;
  private int room;
  private int filesSynced;

  private record SentChunk(CompletableFuture<Void> taken, int filesEnded) {}

  /**
   * {@code bytes} is about how many it will be given. Before each chunk, {@code cancelled} is asked
   * with the share of them that is still unsent. Once {@code promoted} is done, a job waits for
   * them.
   */
  ChunkPipeline(
      ReplicaSender sender,
      ReplicaSender.Route route,
      long bytes,
      CompletableFuture<Void> promoted,
      DoublePredicate cancelled) {
    this.promoted = promoted;
    this.expectedBytes = Math.max(1, bytes);
    this.sender = sender;
    this.route = route;
    this.rank = sender.transfers().rank(route.priority(), route.user(), bytes);
    this.cancelled = cancelled;
    this.unpackedBytes = bytes;
    this.room = sender.transfers().uploadBytes(route.priority());
  }

  /** The most that the next part may have. */
  int room() {
    return room;
  }

  /** How many of the files, from the first, the other worker is known to have synced. */
  int filesSynced() {
    return filesSynced;
  }

  /** Adds the next bytes of a file. Its last bytes come with its checksum. */
  void add(OutgoingReplica replica, ByteBuffer bytes, OptionalInt checksum) {
    room -= bytes.remaining();
    unpackedBytes = Math.max(0, unpackedBytes - bytes.remaining());
    parts.add(replica.nextPart(bytes.remaining(), sender.forTheLink(bytes), checksum));
    replicas.add(replica);
    if (room == 0 || parts.size() == PARTS_PER_CHUNK) {
      sendChunk();
    }
  }

  /** Returns once the other worker has taken everything. */
  void finish() {
    if (!parts.isEmpty()) {
      sendChunk();
    }
    while (!inFlight.isEmpty()) {
      awaitOldest();
    }
  }

  private void sendChunk() {
    while (!inFlight.isEmpty()
        && (inFlight.getFirst().taken().isDone()
            || inFlight.size() == CHUNKS_IN_FLIGHT
            || !sender.furtherChunks().tryAcquire())) {
      awaitOldest();
    }
    long bytes = parts.stream().mapToLong(part -> part.bytes().remaining()).sum();
    // Each chunk in flight stands for its share of those that are yet to come.
    long bytesLeft = bytes + unpackedBytes / (inFlight.size() + 1);
    double unsentShare = (double) (bytes + unpackedBytes) / expectedBytes;
    CompletableFuture<Void> taken =
        sender.upload(
            new FileTransferChunk(parts),
            new TransferScheduler.Request(
                new TransferScheduler.Rank(priority(), rank.user(), rank.dueNanos()),
                route.to(),
                bytes,
                bytesLeft),
            promoted,
            () -> cancelled.test(unsentShare));
    inFlight.add(
        new SentChunk(taken, (int) parts.stream().filter(FileTransferChunk.Part::isLast).count()));
    List<OutgoingReplica> carried = List.copyOf(replicas);
    var _ = taken.thenRun(() -> carried.forEach(OutgoingReplica::acknowledge));
    parts.clear();
    replicas.clear();
    room = sender.transfers().uploadBytes(priority());
  }

  private TransferPriority priority() {
    return promoted.isDone() ? TransferPriority.FOREGROUND : route.priority();
  }

  private void awaitOldest() {
    try {
      inFlight.getFirst().taken().join();
    } catch (CompletionException e) {
      StowageException refusal = FailureUnwrapper.unwrap(e);
      throw refusal.state() == SqlState.CONNECTION_FAILURE
          ? TaskFaultException.lost(route.to(), "took no copy: " + refusal.getMessage(), refusal)
          : refusal;
    }
    filesSynced += inFlight.getFirst().filesEnded();
    dropOldest();
  }

  private void dropOldest() {
    inFlight.removeFirst().taken().cancel(false);
    if (!inFlight.isEmpty()) {
      sender.furtherChunks().release();
    }
  }

  /** Withdraws the chunks that a failure has left in flight. */
  @Override
  public void close() {
    while (!inFlight.isEmpty()) {
      dropOldest();
    }
  }
}
