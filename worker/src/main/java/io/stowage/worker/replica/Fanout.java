package io.stowage.worker.replica;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.Destination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Causes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes some files to the other members of their copyset. Spares stand in only for the second copy,
 * which the job waits for; repair makes up for a third.
 */
final class Fanout {
  private static final int SIDE_BY_SIDE = 2;
  private static final long PATIENCE_MILLIS = 1500;

  /** A member is taken for slow if it falls below this, about 30 Mbit/s. */
  private static final long SLOW_BYTES_PER_MILLI = 4000;

  private final Courier courier;
  private final List<DataFile> files;
  private final long bytes;
  private final Deque<WorkerId> members;
  private final Deque<WorkerId> spares;
  private final List<WorkerId> holders = new ArrayList<>();
  private final CompletableFuture<Void> second = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final boolean needed;
  private int underWay;
  private String lastRefusal = "";

  Fanout(Courier courier, WorkerId self, List<DataFile> files, Destination destination) {
    this.courier = courier;
    this.files = files;
    this.bytes = files.stream().mapToLong(DataFile::size).sum();
    Set<WorkerId> seen = new HashSet<>(Set.of(self));
    this.members = new ArrayDeque<>(destination.copies().stream().filter(seen::add).toList());
    this.spares = new ArrayDeque<>(destination.spares().stream().filter(seen::add).toList());
    this.needed = !members.isEmpty() || !spares.isEmpty();
    holders.add(self);
  }

  /** Starts sending. The result is done when another worker has synced the files. */
  synchronized CompletableFuture<Void> start() {
    advance();
    watch();
    return second;
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /** The files with their holders so far, this worker first. */
  synchronized List<DataFile> files() {
    return files.stream().map(file -> file.heldBy(holders)).toList();
  }

  /** The bytes of the copies made, under way and still to be sent. */
  synchronized long replicaBytes() {
    return bytes * (holders.size() - 1 + underWay + members.size());
  }

  private boolean lacksSecond() {
    return needed && holders.size() < 2;
  }

  /** What waits for the futures looks at other fanouts, so it must not run under this lock. */
  private void advance() {
    while (underWay < SIDE_BY_SIDE && !members.isEmpty()) {
      send(members.removeFirst());
    }
    if (underWay == 0 && lacksSecond() && !spares.isEmpty()) {
      send(spares.removeFirst());
    }
    if (!lacksSecond()) {
      Thread.startVirtualThread(() -> second.complete(null));
    } else if (underWay == 0) {
      StowageException failure =
          new StowageException(
              SqlState.INSUFFICIENT_RESOURCES,
              "no other machine took a second copy of file %s (%s)"
                  .formatted(files.getFirst().id(), lastRefusal));
      Thread.startVirtualThread(() -> second.completeExceptionally(failure));
    }
    if (underWay == 0) {
      Thread.startVirtualThread(() -> ended.complete(null));
    }
  }

  /** Each time that patience runs out without a second copy, one more worker is tried. */
  private void watch() {
    CompletableFuture<Boolean> arrived =
        second
            .handle((_, _) -> true)
            .completeOnTimeout(
                false, PATIENCE_MILLIS + bytes / SLOW_BYTES_PER_MILLI, TimeUnit.MILLISECONDS);
    var _ = arrived.thenRun(this::tryOneMore);
  }

  private synchronized void tryOneMore() {
    Deque<WorkerId> candidates = members.isEmpty() ? spares : members;
    if (lacksSecond() && !candidates.isEmpty()) {
      send(candidates.removeFirst());
      watch();
    }
  }

  private void send(WorkerId to) {
    underWay++;
    var _ = courier.send(files, to).whenComplete((_, failure) -> finished(to, failure));
  }

  private synchronized void finished(WorkerId to, @Nullable Throwable failure) {
    underWay--;
    if (failure == null) {
      holders.add(to);
    } else {
      lastRefusal = String.valueOf(Causes.explain(failure).getMessage());
    }
    advance();
  }
}
