package io.stowage.coordinator.lifecycle;

import com.google.common.base.Ascii;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Logs why jobs were retried, refused or failed, one line for each event. An overloaded coordinator
 * refuses thousands of jobs a second, so lines beyond a rate are only counted.
 */
final class JobEventLog {
  private static final int LINES_PER_SECOND = 20;
  private static final int LONGEST_EVENT = 500;

  private final LongSupplier nanoClock;
  private final Consumer<String> out;
  private long second = Long.MIN_VALUE;
  private int linesInSecond;
  private long skipped;

  JobEventLog(LongSupplier nanoClock, Consumer<String> out) {
    this.nanoClock = nanoClock;
    this.out = out;
  }

  static JobEventLog toSystemLog() {
    System.Logger logger = System.getLogger(JobEventLog.class.getName());
    return new JobEventLog(System::nanoTime, line -> logger.log(System.Logger.Level.INFO, line));
  }

  /** Control characters are replaced, so that no name or value in an event can forge a line. */
  void write(OptionalLong job, String user, String event) {
    admit()
        .ifPresent(
            skippedBefore -> {
              String line =
                  "%s of %s %s%s"
                      .formatted(
                          job.isPresent() ? "job " + job.getAsLong() : "a statement",
                          user,
                          Ascii.truncate(event, LONGEST_EVENT, "..."),
                          skippedBefore == 0
                              ? ""
                              : " (%d earlier events were not logged; see system.jobs)"
                                  .formatted(skippedBefore));
              out.accept(line.replaceAll("\\p{Cntrl}", " "));
            });
  }

  /** How many lines were skipped before this one, or empty if it is skipped too. */
  private synchronized OptionalLong admit() {
    long now = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong());
    linesInSecond = now == second ? linesInSecond + 1 : 1;
    second = now;
    if (linesInSecond > LINES_PER_SECOND) {
      skipped++;
      return OptionalLong.empty();
    }
    long before = skipped;
    skipped = 0;
    return OptionalLong.of(before);
  }
}
