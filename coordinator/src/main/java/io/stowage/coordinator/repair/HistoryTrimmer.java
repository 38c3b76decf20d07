package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.coordinator.repair.HistoryEvictor.DiskUse;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Has the catalog end the kept versions whose retention is over, and evicts others before tables
 * need their room. For one thread.
 *
 * <p>It takes a worker's space for the most that it has lately been. So neither another program's
 * brief use of a disk, nor a running job's output, nor a file that is yet to be deleted evicts
 * anything. History never gives way for a single job: nobody can tell whether that would then fit.
 */
public final class HistoryTrimmer {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** A worker's space is remembered for one such period at least. */
  private static final int PAUSES_PER_PERIOD = 150;

  /** A search that finds nothing worth evicting may have read all versions. */
  private static final int PAUSES_AFTER_FRUITLESS_SEARCH = 10;

  private final Catalog catalog;
  private final HistoryEvictor evictor;
  private final ToLongFunction<WorkerId> spareBytes;
  private Map<WorkerId, Long> mostSpace = new TreeMap<>();
  private Map<WorkerId, Long> mostSpaceOfLastPeriod = Map.of();
  private long lastAttemptBeforePeriod;
  private long pauses;
  private long nextSearch;

  public HistoryTrimmer(Catalog catalog, ToLongFunction<WorkerId> spareBytes) {
    this.catalog = catalog;
    this.evictor = new HistoryEvictor(catalog);
    this.spareBytes = spareBytes;
  }

  /** Returns the pause before the next step. */
  public Duration step(Instant now) {
    HistoryStatus status = catalog.call(new CatalogQuery.ReadHistoryStatus());
    boolean isDue = status.nextExpiry().orElse(Long.MAX_VALUE) <= now.toEpochMilli();
    int expired = isDue ? catalog.call(new HistoryCatalogCommand.ExpireHistory()) : 0;
    if (expired > 0) {
      status = catalog.call(new CatalogQuery.ReadHistoryStatus());
    }
    if (expired > 0 || evictor.freeCatalog(status) > 0 || freeDisks(status) > 0) {
      return Duration.ZERO;
    }
    if (++pauses % PAUSES_PER_PERIOD == 0 && tryStartPeriod()) {
      mostSpaceOfLastPeriod = mostSpace;
      mostSpace = new TreeMap<>();
    }
    return PAUSE;
  }

  /** The readings from before a running attempt began are kept, since it may never commit. */
  private boolean tryStartPeriod() {
    LiveAttempts live = catalog.call(new CatalogQuery.ListLiveAttempts());
    if (live.numbers().stream().anyMatch(attempt -> attempt <= lastAttemptBeforePeriod)) {
      return false;
    }
    lastAttemptBeforePeriod = live.asOf();
    return true;
  }

  /** A job that is running may have taken any part of a worker's space already. */
  private void distrustFirstReadings(Set<WorkerId> workers) {
    List<WorkerId> unknown =
        workers.stream()
            .filter(
                worker ->
                    !mostSpace.containsKey(worker) && !mostSpaceOfLastPeriod.containsKey(worker))
            .toList();
    if (!unknown.isEmpty()
        && !catalog.call(new CatalogQuery.ListLiveAttempts()).numbers().isEmpty()) {
      unknown.forEach(worker -> mostSpace.put(worker, Long.MAX_VALUE));
    }
  }

  private int freeDisks(HistoryStatus status) {
    Map<WorkerId, DiskUse> disks = evictor.measure(spareBytes);
    distrustFirstReadings(disks.keySet());
    disks.replaceAll(
        (worker, now) ->
            new DiskUse(
                now.bytes(),
                Math.max(
                    mostSpace.merge(worker, now.space(), Math::max),
                    mostSpaceOfLastPeriod.getOrDefault(worker, 0L))));
    if (pauses < nextSearch || disks.values().stream().noneMatch(HistoryEvictor::isTooFull)) {
      return 0;
    }
    int evicted = evictor.freeDisks(status, disks);
    if (evicted == 0) {
      nextSearch = pauses + PAUSES_AFTER_FRUITLESS_SEARCH;
    }
    return evicted;
  }
}
