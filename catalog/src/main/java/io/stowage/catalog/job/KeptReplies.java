package io.stowage.catalog.job;

import java.util.List;
import java.util.Set;

/**
 * What the client of a keyed transaction was told, so that a repeat can be told the same. Writes
 * are numbered from 0, in the order in which they were sent.
 *
 * @param rowCounts of each write, and 0 for one that failed
 * @param temporaryWrites the writes that changed only temporary tables
 * @param errors those from which it recovered, by way of a savepoint
 * @param results of its queries, as far as they were small enough
 */
public record KeptReplies(
    List<Long> rowCounts,
    Set<Integer> temporaryWrites,
    List<RecoveredError> errors,
    List<KeptResult> results) {
  public static final KeptReplies NONE = new KeptReplies(List.of(), Set.of(), List.of(), List.of());

  /**
   * An error, and the writes that ended in it.
   *
   * @param writes empty if only other statements did
   */
  public record RecoveredError(JobFailure failure, Set<Integer> writes) {}

  public KeptReplies withResults(List<KeptResult> others) {
    return new KeptReplies(rowCounts, temporaryWrites, errors, others);
  }

  /** About the size of all but its results. */
  int bytes() {
    return rowCounts.size()
        + temporaryWrites.size()
        + errors.stream()
            .mapToInt(error -> error.failure().message().length() + error.writes().size())
            .sum();
  }
}
