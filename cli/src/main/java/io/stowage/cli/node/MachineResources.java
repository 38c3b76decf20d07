package io.stowage.cli.node;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The cores and memory of a machine, to be divided among its nodes. */
public record MachineResources(int cores, MemorySize memory) {
  /** This machine, or its container's limits. */
  public static MachineResources here() {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new MachineResources(
        Runtime.getRuntime().availableProcessors(), new MemorySize(bytes >> 20));
  }

  /** Linux draws it at each boot, and shows all containers the same. Elsewhere it is empty. */
  public static String kernelId() throws IOException {
    Path bootId = Path.of("/proc/sys/kernel/random/boot_id");
    return Files.isReadable(bootId) ? Files.readAllLines(bootId).getFirst() : "";
  }

  /** One of {@code ways} equal shares of a fraction of the memory, within bounds in megabytes. */
  public MemorySize share(double fraction, int ways, long least, long most) {
    return new MemorySize(Math.clamp((long) (memory.megabytes() * fraction / ways), least, most));
  }
}
