package io.stowage.worker.node;

import io.stowage.protocol.link.CoordinatorApi;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Logs a long gap between two heartbeats, with the garbage collector's part in it. */
final class PauseLogger {
  private static final long LONG_MILLIS = 3 * CoordinatorApi.HEARTBEAT.toMillis();

  private OptionalLong latestNanos = OptionalLong.empty();
  private long collectingMillis;

  synchronized void heartbeat() {
    long now = System.nanoTime();
    long gap = TimeUnit.NANOSECONDS.toMillis(now - latestNanos.orElse(now));
    long collecting =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    if (gap >= LONG_MILLIS) {
      System.getLogger(PauseLogger.class.getName())
          .log(
              System.Logger.Level.INFO,
              "no heartbeat was sent for %d ms, of which collecting garbage took %d"
                  .formatted(gap, collecting - collectingMillis));
    }
    latestNanos = OptionalLong.of(now);
    collectingMillis = collecting;
  }
}
