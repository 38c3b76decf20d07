package io.stowage.cli.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The cores and memory of a machine, to be divided among its nodes. */
public record Hardware(int cores, Size memory) {
  /** This machine, or its container's limits. */
  public static Hardware here() {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new Hardware(Runtime.getRuntime().availableProcessors(), new Size(bytes >> 20));
  }

  /** One of {@code ways} equal shares of a fraction of the memory, within bounds in megabytes. */
  public Size share(double fraction, int ways, long least, long most) {
    return new Size(Math.clamp((long) (memory.megabytes() * fraction / ways), least, most));
  }
}
