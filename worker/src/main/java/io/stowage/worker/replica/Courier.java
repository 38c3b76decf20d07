package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.FaultException;
import io.stowage.protocol.link.Parcel;
import io.stowage.protocol.link.Workers;
import io.stowage.protocol.rpc.Causes;
import io.stowage.storage.store.FileStore;
import io.stowage.storage.store.OutgoingCopy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/** Sends files to other workers in parcels, small files sharing one, and with it one sync. */
public final class Courier implements AutoCloseable {

  private static final int PARTS_PER_PARCEL = 256;

  /** A limit for each peer, so that one that hangs holds up no other's copies. */
  private static final int SENDINGS_PER_PEER = 8;

  private final FileStore store;
  private final Workers workers;
  private final int parcelBytes;
  private final Map<WorkerId, Semaphore> turns = new ConcurrentHashMap<>();
  private final Map<WorkerId, Long> taken = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public Courier(FileStore store, Workers workers, int parcelBytes) {
    this.store = store;
    this.workers = workers;
    this.parcelBytes = parcelBytes;
  }

  int parcelBytes() {
    return parcelBytes;
  }

  /** Done once the other worker has synced all the files. */
  public CompletableFuture<Void> send(List<DataFile> files, WorkerId to) {
    Semaphore turn = turns.computeIfAbsent(to, _ -> new Semaphore(SENDINGS_PER_PEER, true));
    return CompletableFuture.runAsync(
        () -> {
          turn.acquireUninterruptibly();
          try {
            pack(files, to);
          } finally {
            turn.release();
          }
        },
        Thread::startVirtualThread);
  }

  /** How many parcels a worker has taken from this one, of any files. */
  long parcelsTakenBy(WorkerId worker) {
    return taken.getOrDefault(worker, 0L);
  }

  /** As {@link #send}, from another holder. */
  CompletableFuture<Void> order(List<DataFile> files, WorkerId from, WorkerId to) {
    return workers
        .link(from)
        .copy(files, to)
        .thenAccept(
            fault -> {
              if (fault.isPresent()) {
                throw new StowageException(
                    SqlState.IO_ERROR, "worker %s made no copy: %s".formatted(from, fault.get()));
              }
            });
  }

  private void pack(List<DataFile> files, WorkerId to) {
    long transfer = ThreadLocalRandom.current().nextLong();
    List<Parcel.Part> parts = new ArrayList<>();
    int room = parcelBytes;
    for (DataFile file : files) {
      try (OutgoingCopy source = store.send(file)) {
        for (long offset = 0; source.hasNext(); ) {
          ByteBuffer bytes = source.next(room);
          parts.add(new Parcel.Part(file, offset, bytes));
          offset += bytes.remaining();
          room -= bytes.remaining();
          if (room == 0 || parts.size() == PARTS_PER_PARCEL) {
            deliver(new Parcel(transfer, parts), to);
            parts.clear();
            room = parcelBytes;
          }
        }
      }
    }
    if (!parts.isEmpty()) {
      deliver(new Parcel(transfer, parts), to);
    }
  }

  private void deliver(Parcel parcel, WorkerId to) {
    if (closed) {
      throw new StowageException(SqlState.QUERY_CANCELED, "the worker is stopping");
    }
    try {
      workers.link(to).store(parcel).join();
      taken.merge(to, 1L, Long::sum);
    } catch (CompletionException e) {
      StowageException refusal = Causes.explain(e);
      throw refusal.state() == SqlState.CONNECTION_FAILURE
          ? FaultException.lost(to, "took no copy: " + refusal.getMessage(), refusal)
          : refusal;
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
