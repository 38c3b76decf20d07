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

  /** The state to end in if output may exist. A refusal would free the key for a second run. */
  public JobState withOutputInDoubt() {
    return this == REFUSED ? FAILED : this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
