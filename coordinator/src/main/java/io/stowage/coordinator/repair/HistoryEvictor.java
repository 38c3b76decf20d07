package io.stowage.coordinator.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Ends kept versions for lack of room, but only those that free some of the room that is lacking.
 */
record HistoryEvictor(Catalog catalog) {
  private static final System.Logger LOGGER = System.getLogger(HistoryEvictor.class.getName());

  /** History gives way when stored files take more than this share of a worker's space. */
  private static final double FULLEST = 0.8;

  /**
   * No history is given up for less than this share of that space, or for less than these bytes.
   */
  private static final double LEAST_SHARE = 0.01;

  private static final long LEAST_BYTES = 1 << 20;

  /**
   * One round takes at most this part of the evictable records, since their size is an estimate.
   */
  private static final int MOST_PARTS = 100;

  /** A worker that has not measured its disks reports more than this. */
  private static final long MOST_SPARE_BYTES = 1L << 51;

  /** The size of a worker's live files, and the space that they could take. */
  record DiskUse(long bytes, long space) {}

  /** As it is now, for the workers that have reported their spare bytes. */
  Map<WorkerId, DiskUse> measure(ToLongFunction<WorkerId> spareBytes) {
    Map<WorkerId, DiskUse> disks = new TreeMap<>();
    catalog
        .call(new CatalogQuery.SumReplicaBytesByWorker())
        .forEach(
            (worker, bytes) -> {
              long spare = spareBytes.applyAsLong(worker);
              if (spare <= MOST_SPARE_BYTES) {
                disks.put(worker, new DiskUse(bytes, bytes + spare));
              }
            });
    return disks;
  }

  static boolean isTooFull(DiskUse disk) {
    return disk.bytes > FULLEST * disk.space;
  }

  /** Returns how many versions it has ended. */
  int freeDisks(HistoryStatus status, Map<WorkerId, DiskUse> disks) {
    Map<WorkerId, DiskUse> full =
        new TreeMap<>(Maps.filterValues(disks, HistoryEvictor::isTooFull));
    Map<WorkerId, Long> gains = new TreeMap<>();
    List<EvictableVersion> candidates =
        choose(
            status,
            Maps.transformValues(
                full,
                disk -> Math.max(disk.bytes - (long) (FULLEST * disk.space), leastGain(disk))),
            gains);
    full.entrySet()
        .removeIf(disk -> gains.getOrDefault(disk.getKey(), 0L) < leastGain(disk.getValue()));
    candidates.removeIf(
        version -> Collections.disjoint(version.freedBytes().keySet(), full.keySet()));
    return evict(
        candidates,
        () ->
            "on the disks of %d workers, such as %s; add workers or disks"
                .formatted(full.size(), full.keySet().iterator().next()));
  }

  /**
   * The first versions that free what is lacking, or else all that help. It adds up their gains.
   */
  private List<EvictableVersion> choose(
      HistoryStatus status, Map<WorkerId, Long> wanted, Map<WorkerId, Long> gains) {
    Map<WorkerId, Long> lacking = new TreeMap<>(wanted);
    List<EvictableVersion> candidates = new ArrayList<>();
    var order = new EvictionOrder(catalog, status, wanted.keySet());
    while (!lacking.isEmpty() && order.hasNext()) {
      EvictableVersion version = order.next();
      if (!Collections.disjoint(version.freedBytes().keySet(), lacking.keySet())) {
        candidates.add(version);
        version
            .freedBytes()
            .forEach(
                (worker, freed) -> {
                  gains.merge(worker, freed, Long::sum);
                  lacking.computeIfPresent(
                      worker, (_, bytes) -> bytes > freed ? bytes - freed : null);
                });
      }
    }
    return candidates;
  }

  /** Likewise. The records of versions that are not evictable have a room of their own. */
  int freeCatalog(HistoryStatus status) {
    long charged =
        status.evictable().stream().mapToLong(HistoryStatus.EvictableShare::recordBytes).sum();
    double chargedPerStoredByte =
        (double) (charged + status.guaranteedRecordBytes()) / Math.max(1, status.catalogBytes());
    long lacking =
        Math.min(
            charged - (long) (chargedPerStoredByte * status.catalogRoom()),
            Math.ceilDiv(charged, MOST_PARTS));
    List<EvictableVersion> victims = new ArrayList<>();
    var order = new EvictionOrder(catalog, status, List.of());
    while (lacking > 0 && order.hasNext()) {
      victims.add(order.next());
      lacking -= victims.getLast().recordBytes();
    }
    return evict(victims, () -> "in the catalog; give its members more memory");
  }

  private static long leastGain(DiskUse disk) {
    return Math.max(LEAST_BYTES, (long) (LEAST_SHARE * disk.space));
  }

  private int evict(List<EvictableVersion> victims, Supplier<String> where) {
    int evicted = 0;
    for (List<EvictableVersion> some :
        Lists.partition(victims, HistoryCatalogCommand.MOST_VERSIONS)) {
      evicted +=
          catalog.call(
              new HistoryCatalogCommand.EvictVersions(
                  some.stream().map(EvictableVersion::serial).toList()));
    }
    if (evicted > 0) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "evicted %d kept versions of tables, for lack of room %s"
              .formatted(evicted, where.get()));
    }
    return evicted;
  }
}
