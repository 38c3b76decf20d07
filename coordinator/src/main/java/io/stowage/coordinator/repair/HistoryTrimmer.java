package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.coordinator.repair.HistoryEvictor.DiskUse;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Has the catalog end the kept versions whose retention is over, and evicts others before tables
 * need their room. For one thread.
 *
 * <p>It takes a worker's space for the most that it has lately been. So neither another program's
 * brief use of a disk nor a file that is yet to be deleted evicts anything. A job that finds a disk
 * full meanwhile asks the {@link HistoryEvictor} itself.
 */
public final class HistoryTrimmer {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** A worker's space is remembered for one such period at least, and for two at most. */
  private static final int PAUSES_PER_PERIOD = 150;

  /** A search that finds nothing worth evicting may have read all versions. */
  private static final int PAUSES_AFTER_FRUITLESS_SEARCH = 10;

  private final Catalog catalog;
  private final HistoryEvictor evictor;
  private final ToLongFunction<WorkerId> spareBytes;
  private Map<WorkerId, Long> mostSpace = new TreeMap<>();
  private Map<WorkerId, Long> mostSpaceOfLastPeriod = Map.of();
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
    if (expired >= HistoryCatalogCommand.MOST_VERSIONS
        || evictor.freeCatalog(status) > 0
        || freeDisks(status) > 0) {
      return Duration.ZERO;
    }
    if (++pauses % PAUSES_PER_PERIOD == 0) {
      mostSpaceOfLastPeriod = mostSpace;
      mostSpace = new TreeMap<>();
    }
    return PAUSE;
  }

  private int freeDisks(HistoryStatus status) {
    Map<WorkerId, DiskUse> disks = evictor.measure(spareBytes);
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
