package io.stowage.worker.replica;

import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Tells which peers keep this worker's chunks waiting, seconds before a coordinator could. A peer
 * is compared with the others, so a full link or a busy fleet stalls none. Safe for many threads.
 */
final class UnansweredChunks {
  private static final long LEAST_STALL_NANOS = Duration.ofMillis(200).toNanos();
  private static final int STALL_PER_USUAL_DELAY = 4;
  private static final double RECENT_WEIGHT = 0.1;

  private final LongSupplier nanoClock;
  private final Set<Chunk> oldestFirst = new LinkedHashSet<>();
  private final Map<WorkerId, Long> newestAcceptedSentAt = new HashMap<>();
  private double usualNanos;

  private static final class Chunk {
    final WorkerId peer;
    final long sentAt;

    Chunk(WorkerId peer, long sentAt) {
      this.peer = peer;
      this.sentAt = sentAt;
    }
  }

  UnansweredChunks(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Follows a chunk that has just left, and returns its answer. */
  CompletableFuture<Void> follow(WorkerId peer, CompletableFuture<Void> answer) {
    Chunk chunk = sent(peer);
    var _ = answer.whenComplete((_, failure) -> ended(chunk, failure == null));
    return answer;
  }

  synchronized boolean isStalled(WorkerId peer) {
    long now = nanoClock.getAsLong();
    return oldestFirst.stream()
        .takeWhile(chunk -> now - chunk.sentAt > stallNanos())
        .anyMatch(chunk -> chunk.peer.equals(peer));
  }

  /** How long ago the last chunk was sent that the peer has accepted, or very long if none. */
  synchronized long ageOfNewestAccepted(WorkerId peer) {
    Long sentAt = newestAcceptedSentAt.get(peer);
    return sentAt == null ? Long.MAX_VALUE : nanoClock.getAsLong() - sentAt;
  }

  synchronized long usualNanos() {
    return Math.round(usualNanos);
  }

  private synchronized Chunk sent(WorkerId peer) {
    var chunk = new Chunk(peer, nanoClock.getAsLong());
    oldestFirst.add(chunk);
    return chunk;
  }

  private synchronized void ended(Chunk chunk, boolean taken) {
    oldestFirst.remove(chunk);
    if (taken) {
      newestAcceptedSentAt.merge(chunk.peer, chunk.sentAt, Math::max);
      // One long pause must not hide the next.
      double delay = Math.min((double) (nanoClock.getAsLong() - chunk.sentAt), stallNanos());
      usualNanos += RECENT_WEIGHT * (delay - usualNanos);
    }
  }

  private double stallNanos() {
    return Math.max((double) LEAST_STALL_NANOS, STALL_PER_USUAL_DELAY * usualNanos);
  }
}
