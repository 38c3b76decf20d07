package io.stowage.catalog.job;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the client of a keyed transaction was told, so that a repeat can be told the same. Writes
 * are numbered from 0, in the order in which they were sent.
 *
 * @param rowCounts of each write, and 0 for one that failed
 * @param temporaryWrites the writes that changed only temporary tables
 * @param errors those from which it recovered, by way of a savepoint
 * @param results of its queries, as far as they were small enough
 * @param failedInputs the writes that failed after they had asked for their rows
 * @param temporarySources for each temporary write that read published objects, a digest of their
 *     versions
 * @param searchedTargets the objects that its writes changed, if a search path chose among schemas
 */
public record KeptReplies(
    List<Long> rowCounts,
    Set<Integer> temporaryWrites,
    List<RecoveredError> errors,
    List<KeptResult> results,
    Set<Integer> failedInputs,
    Map<Integer, String> temporarySources,
    Set<String> searchedTargets) {
  public static final KeptReplies NONE =
      new KeptReplies(List.of(), Set.of(), List.of(), List.of(), Set.of(), Map.of(), Set.of());

  /**
   * An error, and the statements that ended in it. It has none if they failed before they ran.
   *
   * @param queries each as a digest, and how many like it came before
   */
  public record RecoveredError(JobFailure failure, Set<Integer> writes, Set<String> queries) {}

  public KeptReplies withResults(List<KeptResult> others) {
    return new KeptReplies(
        rowCounts,
        temporaryWrites,
        errors,
        others,
        failedInputs,
        temporarySources,
        searchedTargets);
  }

  /** About the size of all but its results. */
  int bytes() {
    return rowCounts.size()
        + temporaryWrites.size()
        + failedInputs.size()
        + charsOf(temporarySources.values())
        + charsOf(searchedTargets)
        + errors.stream()
            .mapToInt(
                error ->
                    error.failure().message().length()
                        + error.writes().size()
                        + charsOf(error.queries()))
            .sum();
  }

  private static int charsOf(Collection<String> texts) {
    return texts.stream().mapToInt(String::length).sum();
  }
}
