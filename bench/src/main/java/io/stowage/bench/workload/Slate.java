package io.stowage.bench.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The jobs of one night. Where only some of a workload's jobs are wanted, the others that they read
 * must still be run, but beforehand and off the clock.
 *
 * @param preparation untimed. It also has the timed jobs that it needs itself, which so run twice.
 * @param timed whose inputs name only other timed jobs
 */
public record Slate(List<Job> preparation, List<Job> timed) {
  /** Every workload has shown all its kinds of job by then. */
  private static final int SAMPLE = 100;

  /** The first {@code count} jobs that are {@code wanted}; none if the workload has no such job. */
  public static Slate of(
      Workload workload, Predicate<Job> wanted, String prefix, int count, long seed) {
    for (int dealt = Math.max(count, SAMPLE); ; dealt *= 2) {
      List<Job> all = workload.jobs(prefix, dealt, seed);
      List<Job> chosen = all.stream().filter(wanted).limit(count).toList();
      if (chosen.size() == count || chosen.isEmpty()) {
        return of(all, chosen);
      }
    }
  }

  /** One job of each template. */
  public static List<Job> sample(Workload workload) {
    Set<String> seen = new HashSet<>();
    return workload.jobs("", SAMPLE, 0).stream().filter(job -> seen.add(job.template())).toList();
  }

  private static Slate of(List<Job> all, List<Job> chosen) {
    Set<String> timed = chosen.stream().map(Job::name).collect(Collectors.toSet());
    Set<String> needed =
        chosen.stream()
            .flatMap(job -> job.inputs().stream())
            .filter(input -> !timed.contains(input))
            .collect(Collectors.toCollection(HashSet::new));
    for (Job job : all.reversed()) {
      if (needed.contains(job.name())) {
        needed.addAll(job.inputs());
      }
    }
    return new Slate(
        all.stream().filter(job -> needed.contains(job.name())).toList(),
        chosen.stream().map(job -> job.waitingOnlyFor(timed)).toList());
  }

  public boolean times(Job job) {
    return timed.stream().anyMatch(other -> other.name().equals(job.name()));
  }
}
