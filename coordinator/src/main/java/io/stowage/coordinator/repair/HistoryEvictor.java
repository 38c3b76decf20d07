package io.stowage.coordinator.repair;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.EvictableVersion;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.coordinator.repair.EvictionGains.Gain;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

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

  static boolean isTooFull(DiskUse disk) {
    return disk.exceeds(FULLEST);
  }

  /** Returns how many versions it has ended. */
  int freeDisks(HistoryStatus status, Map<WorkerId, DiskUse> disks) {
    Map<WorkerId, Long> surplus = catalog.call(new CatalogQuery.SumSurplusBytesByWorker());
    Map<WorkerId, DiskUse> full = new TreeMap<>(disks);
    full.replaceAll((worker, disk) -> disk.plus(-surplus.getOrDefault(worker, 0L)));
    full.values().removeIf(disk -> !isTooFull(disk));
    List<Gain> gains =
        choose(
            status,
            Maps.transformValues(
                full,
                disk -> Math.max(disk.bytes() - (long) (FULLEST * disk.space()), leastGain(disk))));
    Map<WorkerId, Long> freed = new TreeMap<>();
    gains.forEach(
        gain -> gain.bytes().forEach((worker, bytes) -> freed.merge(worker, bytes, Long::sum)));
    full.entrySet()
        .removeIf(disk -> freed.getOrDefault(disk.getKey(), 0L) < leastGain(disk.getValue()));
    return evict(
        gains.stream()
            .filter(gain -> !Collections.disjoint(gain.bytes().keySet(), full.keySet()))
            .flatMap(gain -> gain.serials().stream())
            .distinct()
            .toList(),
        () ->
            "on the disks of %d workers, such as %s; add workers or disks"
                .formatted(full.size(), full.keySet().iterator().next()));
  }

  /** The first gains that free what is lacking, or else all that help. */
  private List<Gain> choose(HistoryStatus status, Map<WorkerId, Long> wanted) {
    Map<WorkerId, Long> lacking = new TreeMap<>(wanted);
    List<Gain> chosen = new ArrayList<>();
    var order = new EvictionOrder(catalog, status, wanted.keySet());
    var gains = new EvictionGains();
    while (!lacking.isEmpty() && order.hasNext()) {
      for (Gain gain : gains.add(order.next())) {
        if (!Collections.disjoint(gain.bytes().keySet(), lacking.keySet())) {
          chosen.add(gain);
          gain.bytes()
              .forEach(
                  (worker, freed) ->
                      lacking.computeIfPresent(
                          worker, (_, bytes) -> bytes > freed ? bytes - freed : null));
        }
      }
    }
    return chosen;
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
    return evict(
        victims.stream().map(EvictableVersion::serial).toList(),
        () -> "in the catalog; give its members more memory");
  }

  private static long leastGain(DiskUse disk) {
    return Math.max(LEAST_BYTES, (long) (LEAST_SHARE * disk.space()));
  }

  private int evict(List<Long> serials, Supplier<String> where) {
    int evicted = 0;
    for (List<Long> some : Lists.partition(serials, HistoryCatalogCommand.MOST_VERSIONS)) {
      evicted += catalog.call(new HistoryCatalogCommand.EvictVersions(some));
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
