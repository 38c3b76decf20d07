package io.stowage.coordinator.lifecycle;

import com.google.common.math.LongMath;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.dispatch.OutputRoomListener;
import io.stowage.coordinator.repair.HistoryEvictor;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** Has the tables' history make way for one job's measured output, and lets that job wait. */
final class EvictionAwaiter implements OutputRoomListener {
  /** For the failed tasks' files to be deleted, and for the workers to measure and report that. */
  private static final Duration UNTIL_CLEANED_UP = Duration.ofSeconds(10);

  private static final Duration UNTIL_DELETED = Duration.ofSeconds(40);

  /**
   * Most evicted files are deleted by then. Before, a full disk does not show that more must go.
   */
  private static final Duration BETWEEN_EVICTIONS = Duration.ofSeconds(15);

  /** Other jobs may take the room meanwhile, so one measurement does not always settle it. */
  private static final int MOST_MEASUREMENTS = 3;

  private final Catalog catalog;
  private final ToLongFunction<WorkerId> spareBytes;
  private final StatementCancellation cancellation;

  /** Of any worker, before the attempt took its room. */
  private long mostSpare;

  private int measurements;
  private Optional<OutputSize> measured = Optional.empty();
  private Optional<OutputSize> evictedFor = Optional.empty();

  EvictionAwaiter(
      Catalog catalog, ToLongFunction<WorkerId> spareBytes, StatementCancellation cancellation) {
    this.catalog = catalog;
    this.spareBytes = spareBytes;
    this.cancellation = cancellation;
  }

  /** For an attempt that has begun, since only that frees the files of the one before. */
  void awaitRoomThatWasMade() {
    evictedFor.ifPresent(size -> await(() -> fits(size, size.stored()), UNTIL_DELETED));
    evictedFor = Optional.empty();
  }

  void beginAttempt(Collection<WorkerId> workers) {
    mostSpare = workers.stream().mapToLong(spareBytes).reduce(mostSpare, Math::max);
  }

  @Override
  public OptionalLong mostBytesWorthMeasuring() {
    long evictable =
        ++measurements > MOST_MEASUREMENTS
            ? 0
            : status().evictable().stream()
                .mapToLong(HistoryStatus.EvictableShare::heldBytes)
                .sum();
    return evictable == 0
        ? OptionalLong.empty()
        : OptionalLong.of(LongMath.saturatedAdd(mostSpare, evictable));
  }

  @Override
  public void measured(OutputSize size) {
    measured = Optional.of(size);
  }

  /** Whether history was evicted for the output of the attempt that has just failed. */
  boolean makeRoom() {
    if (measured.isEmpty()) {
      return false;
    }
    OutputSize size = measured.get();
    measured = Optional.empty();
    cancellation.sleep(UNTIL_CLEANED_UP);
    await(() -> fits(size, Map.of()) || !hasJustEvicted(), BETWEEN_EVICTIONS);
    if (new HistoryEvictor(catalog)
            .makeRoomFor(size.bytes(), size.unstored(), worker -> roomOn(worker, size))
        == 0) {
      return false;
    }
    evictedFor = Optional.of(size);
    return true;
  }

  private boolean fits(OutputSize size, Map<WorkerId, Long> besides) {
    return size.unstored().entrySet().stream()
        .allMatch(
            each ->
                each.getValue() + besides.getOrDefault(each.getKey(), 0L)
                    <= roomOn(each.getKey(), size));
  }

  private long roomOn(WorkerId worker, OutputSize size) {
    return spareBytes.applyAsLong(worker) - size.temporary().getOrDefault(worker, 0L);
  }

  private void await(BooleanSupplier condition, Duration longest) {
    var backoff = new RetryBackoff(Duration.ofMillis(500), Duration.ofSeconds(1), longest);
    while (!condition.getAsBoolean()) {
      if (!backoff.pauseUnlessExhausted(cancellation)) {
        return;
      }
    }
  }

  private boolean hasJustEvicted() {
    return Instant.ofEpochMilli(status().lastEvictedAt())
        .plus(BETWEEN_EVICTIONS)
        .isAfter(Instant.now());
  }

  private HistoryStatus status() {
    return catalog.call(new CatalogQuery.ReadHistoryStatus());
  }
}
