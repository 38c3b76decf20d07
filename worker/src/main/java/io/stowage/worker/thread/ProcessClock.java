package io.stowage.worker.thread;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The processor time of all this process's threads, the collector's and the compilers' too. */
public final class ProcessClock {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private ProcessClock() {}

  /** It may move in steps of 10 ms, so only sums of many differences are exact. */
  public static long nanos() {
    return SYSTEM.getProcessCpuTime();
  }
}
