package io.stowage.optimizer.explain;

import java.util.Locale;

/**
 * The reason for one exchange or sort, or for its absence.
 *
 * @param kept whether the plan has it
 */
public record ExplainNote(Subject subject, boolean kept, String reason) {
  /** What the note is about. */
  public enum Subject {
    EXCHANGE,
    SORT
  }

  @Override
  public String toString() {
    return "%s %s: %s"
        .formatted(subject.name().toLowerCase(Locale.ROOT), kept ? "needed" : "skipped", reason);
  }
}
