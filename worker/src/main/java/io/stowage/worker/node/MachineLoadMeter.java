package io.stowage.worker.node;

import com.sun.management.OperatingSystemMXBean;
import io.stowage.worker.scheduler.DecayingAverage;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * The share of the machine's processor time, or of its container's, that was recently used. Unlike
 * a worker's own count it includes other workers, the compilers, the kernel, and what the host of a
 * virtual machine takes.
 */
public final class MachineLoadMeter implements DoubleSupplier {
  private static final long PERIOD_NANOS = 1_000_000_000L;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final StolenTimeMeter stolen = new StolenTimeMeter();
  private long measuredAt = System.nanoTime() - PERIOD_NANOS;
  private final DecayingAverage recent = new DecayingAverage(Duration.ofSeconds(10), measuredAt);
  private double share;

  @Override
  public synchronized double getAsDouble() {
    if (System.nanoTime() - measuredAt >= PERIOD_NANOS) {
      measuredAt = System.nanoTime();
      double load = system.getCpuLoad();
      share =
          recent.advance(
              measuredAt, load > 0 ? Math.min(1, load / (1 - stolen.shareSinceLastCall())) : 0);
    }
    return share;
  }
}
