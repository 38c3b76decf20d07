package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.table.WorkerId;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The size of a worker's live files, and the space that they could take. */
public record DiskUse(long bytes, long space) {
  /** A worker that has not measured its disks reports more than this. */
  private static final long MOST_SPARE_BYTES = 1L << 51;

  /** As it is now, for the workers that have reported their spare bytes. */
  public static Map<WorkerId, DiskUse> measure(
      Catalog catalog, Iterable<WorkerId> workers, ToLongFunction<WorkerId> spareBytes) {
    Map<WorkerId, Long> held = catalog.call(new CatalogQuery.SumReplicaBytesByWorker());
    Map<WorkerId, DiskUse> disks = new TreeMap<>();
    for (WorkerId worker : workers) {
      long bytes = held.getOrDefault(worker, 0L);
      long spare = spareBytes.applyAsLong(worker);
      if (spare <= MOST_SPARE_BYTES) {
        disks.put(worker, new DiskUse(bytes, bytes + spare));
      }
    }
    return disks;
  }

  public DiskUse plus(long more) {
    return new DiskUse(bytes + more, space);
  }

  public boolean exceeds(double share) {
    return bytes > share * space;
  }
}
