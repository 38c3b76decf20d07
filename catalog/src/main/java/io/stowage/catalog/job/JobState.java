package io.stowage.catalog.job;

import java.util.Locale;

/** The states of {@code system.jobs}. */
public enum JobState {
  QUEUED,
  RUNNING,
  DONE,
  FAILED,
  REFUSED,
  CANCELLED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
