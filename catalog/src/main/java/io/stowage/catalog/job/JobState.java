package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import java.util.Locale;

/** The states of {@code system.jobs}. */
public enum JobState {
  QUEUED,
  RUNNING,
  DONE,
  FAILED,
  REFUSED,
  CANCELLED;

  /**
   * A refusal frees the job's key for another try, so every lack of resources counts as a refusal.
   */
  public static JobState after(SqlState error) {
    if (error == SqlState.INSUFFICIENT_RESOURCES) {
      return REFUSED;
    }
    return error == SqlState.QUERY_CANCELED ? CANCELLED : FAILED;
  }

  /** The state to end in if output may exist. A refusal would free the key for a second run. */
  public JobState withOutputInDoubt() {
    return this == REFUSED ? FAILED : this;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
