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
 * @param temporaryOutcomes for each temporary write of a declared batch that has succeeded
 */
public record KeptReplies(
    List<Long> rowCounts,
    Set<Integer> temporaryWrites,
    List<RecoveredError> errors,
    List<KeptResult> results,
    Set<Integer> failedInputs,
    Map<Integer, String> temporarySources,
    Set<String> searchedTargets,
    Map<Integer, TemporaryOutcome> temporaryOutcomes) {
  public static final KeptReplies NONE =
      new KeptReplies(
          List.of(), Set.of(), List.of(), List.of(), Set.of(), Map.of(), Set.of(), Map.of());

  /**
   * An error, and the statements that ended in it. It has none if they failed before they ran.
   *
   * @param queries each as a digest, and how many like it came before
   */
  public record RecoveredError(JobFailure failure, Set<Integer> writes, Set<String> queries) {}

  /**
   * What another session needs to write a temporary table again.
   *
   * @param nowMicros what {@code now()} gave, since 1970
   * @param checksum of the table's rows after the write, or "" if the statement leaves no choice
   */
  public record TemporaryOutcome(long nowMicros, String checksum) {}

  /** Whether all is equal but for what no client is told. */
  public boolean tellsTheSameAs(KeptReplies other) {
    return with(results, other.temporaryOutcomes).equals(other);
  }

  public KeptReplies withResults(List<KeptResult> others) {
    return with(others, temporaryOutcomes);
  }

  private KeptReplies with(List<KeptResult> others, Map<Integer, TemporaryOutcome> outcomes) {
    return new KeptReplies(
        rowCounts,
        temporaryWrites,
        errors,
        others,
        failedInputs,
        temporarySources,
        searchedTargets,
        outcomes);
  }

  /** About the size of all but its results. */
  int bytes() {
    return rowCounts.size()
        + temporaryWrites.size()
        + failedInputs.size()
        + charsOf(temporarySources.values())
        + charsOf(searchedTargets)
        + temporaryOutcomes.values().stream()
            .mapToInt(it -> Long.BYTES + it.checksum().length())
            .sum()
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
