package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Has the catalog end the kept versions whose retention is over, and evict the oldest when tables
 * need their room. For one thread.
 */
public final class HistoryTrimmer {
  private static final System.Logger LOGGER = System.getLogger(HistoryTrimmer.class.getName());
  private static final Duration PAUSE = Duration.ofSeconds(2);

  /** History gives way when stored files take more than this share of the room that they could. */
  private static final double FULLEST = 0.8;

  /** Workers delete what the catalog has given up within about so many pauses. */
  private static final int PAUSES_UNTIL_DELETED = 6;

  /** In a large cluster they ask less often, and each so many take another pause. */
  private static final int WORKERS_PER_PAUSE = 200;

  /** What a worker may hold. It does not fall until evicted files show as free space. */
  private record DiskLimit(long bytes, long untilPause) {}

  private final Catalog catalog;
  private final ToLongFunction<WorkerId> spareBytes;
  private final Map<WorkerId, DiskLimit> limits = new TreeMap<>();
  private long pauses;

  public HistoryTrimmer(Catalog catalog, ToLongFunction<WorkerId> spareBytes) {
    this.catalog = catalog;
    this.spareBytes = spareBytes;
  }

  /** Returns the pause before the next step. */
  public Duration step(Instant now) {
    HistoryStatus status = catalog.call(new CatalogQuery.ReadHistoryStatus());
    boolean isDue = status.nextExpiry().orElse(Long.MAX_VALUE) <= now.toEpochMilli();
    if ((status.hasEvictable() && evict(status) > 0)
        || (isDue
            && catalog.call(new HistoryCatalogCommand.ExpireHistory())
                >= HistoryCatalogCommand.MOST_VERSIONS)) {
      return Duration.ZERO;
    }
    pauses++;
    limits.values().removeIf(limit -> limit.untilPause <= pauses);
    return PAUSE;
  }

  private int evict(HistoryStatus status) {
    Map<WorkerId, Long> held = catalog.call(new CatalogQuery.SumReplicaBytesByWorker());
    long until = pauses + PAUSES_UNTIL_DELETED + held.size() / WORKERS_PER_PAUSE;
    Map<WorkerId, Long> exceeded = new TreeMap<>();
    held.forEach(
        (worker, bytes) -> {
          long room = (long) (FULLEST * bytes + FULLEST * spareBytes.applyAsLong(worker));
          DiskLimit standing = limits.get(worker);
          DiskLimit limit =
              standing == null || standing.bytes < room ? new DiskLimit(room, until) : standing;
          if (bytes > limit.bytes && status.heldBytes() > 0) {
            limits.put(worker, limit);
            exceeded.put(worker, limit.bytes);
          }
        });
    boolean isCatalogFull = status.catalogBytes() > status.catalogRoom();
    if (exceeded.isEmpty() && !isCatalogFull) {
      return 0;
    }
    int evicted =
        catalog.call(
            new HistoryCatalogCommand.EvictHistory(
                exceeded,
                isCatalogFull
                    ? status.keptVersions() - Math.ceilDiv(status.keptVersions(), 100)
                    : Long.MAX_VALUE));
    if (evicted > 0) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "evicted the %d oldest kept versions of tables, for lack of room %s"
              .formatted(
                  evicted,
                  isCatalogFull
                      ? "in the catalog; give its members more memory"
                      : "on the disks of %d workers, such as %s; add workers or disks"
                          .formatted(exceeded.size(), exceeded.keySet().iterator().next())));
    }
    return evicted;
  }
}
