package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Has the catalog end the kept versions whose retention is over, and evicts others before tables
 * need their room. For one thread.
 *
 * <p>It takes a worker's space for the most that it has lately been, up to the size of its disks.
 * So neither another program's brief use of a disk, nor a running job's output, nor a file that is
 * yet to be deleted evicts anything. History never gives way for a single job: nobody can tell
 * whether that would then fit.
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
  private final ToLongFunction<WorkerId> capacity;
  private final Predicate<WorkerId> isInMirror;
  private Map<WorkerId, Long> mostSpace = new TreeMap<>();
  private Map<WorkerId, Long> mostSpaceOfLastPeriod = Map.of();
  private long lastAttemptBeforePeriod;
  private long pauses;
  private long nextSearch;

  /** Nothing is evicted for a worker that {@code isInMirror}, since the mirror gives way first. */
  public HistoryTrimmer(
      Catalog catalog,
      ToLongFunction<WorkerId> spareBytes,
      ToLongFunction<WorkerId> capacity,
      Predicate<WorkerId> isInMirror) {
    this.catalog = catalog;
    this.evictor = new HistoryEvictor(catalog);
    this.spareBytes = spareBytes;
    this.capacity = capacity;
    this.isInMirror = isInMirror;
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

  /** The readings from before a running write began are kept, since it may never commit. */
  private boolean tryStartPeriod() {
    long now = catalog.call(new CatalogQuery.ListLiveAttempts()).asOf();
    if (writingAttempts().anyMatch(attempt -> attempt <= lastAttemptBeforePeriod)) {
      return false;
    }
    lastAttemptBeforePeriod = now;
    return true;
  }

  /** Other attempts have only temporary files, which count as spare bytes. */
  private LongStream writingAttempts() {
    var running =
        new CatalogQuery.ListJobs(
            JobFilter.inStates(JobState.RUNNING), false, false, CatalogQuery.MAX_PAGE);
    return catalog
        .jobs(running)
        .flatMap(job -> job.liveAttempt().stream())
        .filter(attempt -> attempt.target().isPresent())
        .mapToLong(JobAttempt::number);
  }

  /** A write that is running may have taken any part of a worker's disks already. */
  private void distrustFirstReadings(Set<WorkerId> workers) {
    List<WorkerId> unknown =
        workers.stream()
            .filter(
                worker ->
                    !mostSpace.containsKey(worker) && !mostSpaceOfLastPeriod.containsKey(worker))
            .toList();
    if (!unknown.isEmpty() && writingAttempts().findAny().isPresent()) {
      unknown.forEach(worker -> mostSpace.put(worker, Long.MAX_VALUE));
    }
  }

  private int freeDisks(HistoryStatus status) {
    Map<WorkerId, DiskUse> disks =
        DiskUse.measure(catalog, catalog.topology().workers().keySet(), spareBytes);
    distrustFirstReadings(disks.keySet());
    disks.replaceAll(
        (worker, now) -> {
          long most =
              Math.max(
                  mostSpace.merge(worker, now.space(), Math::max),
                  mostSpaceOfLastPeriod.getOrDefault(worker, 0L));
          return new DiskUse(now.bytes(), Math.min(most, capacity.applyAsLong(worker)));
        });
    disks.keySet().removeIf(isInMirror);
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
