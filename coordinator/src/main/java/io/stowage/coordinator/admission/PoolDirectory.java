package io.stowage.coordinator.admission;

import io.stowage.catalog.reply.PoolUsage;
import io.stowage.model.scheduling.ResourcePool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The pools as one coordinator last read them. Among several coordinators, the catalog deals out
 * the places of a pool that limits its jobs, and each place is good for one job. For one thread at
 * a time.
 */
public final class PoolDirectory {
  private final Map<String, ResourcePool> poolOfUser = new HashMap<>();
  private final Map<String, ResourcePool> byName = new HashMap<>();
  private final Map<String, Integer> dealtPlaces = new HashMap<>();
  private ResourcePool usual = ResourcePool.DEFAULT;

  /** The {@code delivering} jobs only wait for their clients to read, and so need no place. */
  public PoolDirectory(
      List<PoolUsage> pools, String coordinator, boolean hasPeers, Set<Long> delivering) {
    for (PoolUsage usage : pools) {
      ResourcePool pool = usage.pool();
      byName.put(pool.name(), pool);
      usage.membership().users().forEach(user -> poolOfUser.put(user, pool));
      if (pool.name().equals(usual.name())) {
        usual = pool;
      }
      if (hasPeers && pool.limitsJobs()) {
        dealtPlaces.put(
            pool.name(),
            (int)
                usage.claims().stream()
                    .filter(claim -> !delivering.contains(claim.job()))
                    .limit(pool.maxJobs())
                    .filter(claim -> claim.coordinator().equals(coordinator))
                    .count());
      }
    }
  }

  ResourcePool poolOf(String user) {
    return poolOfUser.getOrDefault(user, usual);
  }

  /** The jobs of a pool that has been dropped count for the default pool. */
  ResourcePool named(String pool) {
    return byName.getOrDefault(pool, usual);
  }

  /** How many of the pool's jobs may run at this coordinator. */
  long placesOf(ResourcePool pool) {
    Integer dealt = dealtPlaces.get(pool.name());
    return dealt == null ? pool.maxJobs() : dealt;
  }

  void jobEnded(ResourcePool pool) {
    dealtPlaces.computeIfPresent(pool.name(), (_, places) -> places - 1);
  }
}
