package io.stowage.catalog.job;

import java.util.List;

/**
 * Selects the jobs of a listing. An empty list allows any value.
 *
 * @param submitted in milliseconds since 1970
 */
public record JobFilter(
    Range ids,
    Range submitted,
    List<String> keys,
    List<String> users,
    List<String> targets,
    List<JobState> states) {
  public static final JobFilter ALL = inStates();

  /** Both ends are included. */
  public record Range(long min, long max) {
    public static final Range ALL = new Range(Long.MIN_VALUE, Long.MAX_VALUE);

    public Range intersect(Range other) {
      return new Range(/* min= */ Math.max(min, other.min), /* max= */ Math.min(max, other.max));
    }

    boolean contains(long value) {
      return value >= min && value <= max;
    }
  }

  public static JobFilter inStates(JobState... states) {
    return new JobFilter(Range.ALL, Range.ALL, List.of(), List.of(), List.of(), List.of(states));
  }

  public JobFilter withIdsIn(Range range) {
    return new JobFilter(ids.intersect(range), submitted, keys, users, targets, states);
  }

  public boolean accepts(JobRecord job) {
    return ids.contains(job.id())
        && submitted.contains(job.submittedAt())
        && (keys.isEmpty() || job.submission().key().filter(keys::contains).isPresent())
        && (users.isEmpty() || users.contains(job.submission().user()))
        && (targets.isEmpty() || job.target().filter(targets::contains).isPresent())
        && (states.isEmpty() || states.contains(job.state()));
  }
}
