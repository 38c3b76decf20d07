package io.stowage.iceberg;

import io.stowage.model.external.Location;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.util.ThreadPools;

/**
 * The threads that read and write manifests. Each location has its own, since a store that hangs
 * would take all those of the library's one pool.
 */
final class ManifestThreads {
  static final int PER_LOCATION = ThreadPools.WORKER_THREAD_POOL_SIZE;
  private static final int IDLE_SECONDS = 10;
  private static final Map<String, ExecutorService> BY_NAME = new ConcurrentHashMap<>();

  private ManifestThreads() {}

  static ExecutorService of(Location location) {
    return BY_NAME.computeIfAbsent(location.name(), ManifestThreads::newPool);
  }

  private static ExecutorService newPool(String location) {
    var pool =
        new ThreadPoolExecutor(
            PER_LOCATION,
            PER_LOCATION,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("manifests-" + location + "-", 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
