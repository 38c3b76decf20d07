package io.stowage.worker.node;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Tells how much of a virtual machine's processor time its host takes. Linux counts that neither as
 * a thread's time nor as its wait. For one thread at a time.
 */
final class StolenTimeMeter {
  private static final Path TOTALS = Path.of("/proc/stat");

  private static final Pattern SPACES = Pattern.compile(" +");

  /** The columns of user, nice, system, irq and softirq time. */
  private static final int[] USED = {0, 1, 2, 5, 6};

  private static final int STOLEN = 7;
  private static final int FEWEST_TICKS = 20;
  private static final double LARGEST_SHARE = 0.9;

  private long used;
  private long stolen;
  private double share;

  /** The share of the wanted time that was taken, or zero if the kernel does not say. */
  double shareSinceLastCall() {
    try (BufferedReader lines = Files.newBufferedReader(TOTALS)) {
      return advance(Objects.requireNonNullElse(lines.readLine(), ""));
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  /** Takes the line of all processors' totals. Too few new ticks leave the share as it was. */
  double advance(String line) {
    long[] ticks = SPACES.splitAsStream(line).skip(1).mapToLong(Long::parseLong).toArray();
    if (ticks.length <= STOLEN) {
      return 0;
    }
    long nowUsed = Arrays.stream(USED).mapToLong(column -> ticks[column]).sum();
    long wanted = nowUsed - used + ticks[STOLEN] - stolen;
    if (wanted >= FEWEST_TICKS) {
      share = Math.clamp((double) (ticks[STOLEN] - stolen) / wanted, 0, LARGEST_SHARE);
      used = nowUsed;
      stolen = ticks[STOLEN];
    }
    return share;
  }
}
