package io.stowage.model.metric;

import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts this process's steps that have a fixed cost, however few rows they handle. Such counts
 * hardly vary from run to run, where times do.
 */
public enum WorkCounter {
  CALLS("Calls that other nodes have made to this worker."),
  TASKS("Tasks that have started."),
  FILES("Table files and copies that were created."),
  SYNCS("Syncs of table files and of their folders.");

  private final String description;

  @SuppressWarnings("ImmutableEnumChecker")
  private final LongAdder count = new LongAdder();

  WorkCounter(String description) {
    this.description = description;
  }

  public void increment() {
    count.increment();
  }

  public long total() {
    return count.sum();
  }

  public String description() {
    return description;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its name at {@code /metrics}. */
  public String metric() {
    return "stowage_" + label() + "_total";
  }
}
