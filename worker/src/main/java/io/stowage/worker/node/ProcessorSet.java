package io.stowage.worker.node;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The processors on which this process may run. The JVM cannot tell, since it is given a number.
 *
 * @param id equal for processes that share exactly these, and zero if the kernel does not say
 */
record ProcessorSet(long id, int count) {
  private static final Path STATUS = Path.of("/proc/self/status");
  private static final Path KERNEL = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String MASK = "Cpus_allowed:";

  static ProcessorSet current() {
    try (Stream<String> lines = Files.lines(STATUS, StandardCharsets.ISO_8859_1)) {
      String kernel = Files.readString(KERNEL);
      return lines
          .filter(line -> line.startsWith(MASK))
          .findFirst()
          .map(line -> of(kernel, line.substring(MASK.length())))
          .orElseGet(ProcessorSet::unknown);
    } catch (IOException _) {
      return unknown();
    }
  }

  /** The mask is hexadecimal, in groups such as {@code 0000000f,ffffffff}. */
  static ProcessorSet of(String kernel, String mask) {
    return new ProcessorSet(
        UUID.nameUUIDFromBytes((kernel + mask).getBytes(StandardCharsets.US_ASCII))
            .getMostSignificantBits(),
        new BigInteger(mask.strip().replace(",", ""), 16).bitCount());
  }

  private static ProcessorSet unknown() {
    return new ProcessorSet(0, Runtime.getRuntime().availableProcessors());
  }
}
