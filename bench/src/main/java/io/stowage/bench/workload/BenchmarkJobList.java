package io.stowage.bench.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The jobs of one benchmark run. If only some of a workload's jobs are timed, the other jobs whose
 * outputs they read must still run, beforehand and untimed.
 *
 * @param preparation the untimed jobs. They include any timed job that they read, which therefore
 *     runs twice.
 * @param timed the timed jobs, whose inputs name only other timed jobs
 */
public record BenchmarkJobList(List<WorkloadJob> preparation, List<WorkloadJob> timed) {
  /** Every workload's first so many jobs include all its templates. */
  private static final int SAMPLE = 120;

  /** The first {@code count} jobs that are {@code wanted}; none if the workload has no such job. */
  public static BenchmarkJobList of(
      Workload workload, Predicate<WorkloadJob> wanted, String prefix, int count, long seed) {
    for (int generated = Math.max(count, SAMPLE); ; generated *= 2) {
      List<WorkloadJob> all = workload.jobs(prefix, generated, seed);
      List<WorkloadJob> chosen = all.stream().filter(wanted).limit(count).toList();
      if (chosen.size() == count || chosen.isEmpty()) {
        return of(all, chosen);
      }
    }
  }

  /** One job of each template. */
  public static List<WorkloadJob> sample(Workload workload) {
    Set<String> seen = new HashSet<>();
    return workload.jobs("", SAMPLE, 0).stream().filter(job -> seen.add(job.template())).toList();
  }

  private static BenchmarkJobList of(List<WorkloadJob> all, List<WorkloadJob> chosen) {
    Set<String> timed = chosen.stream().map(WorkloadJob::name).collect(Collectors.toSet());
    Set<String> needed =
        chosen.stream()
            .flatMap(job -> job.inputs().stream())
            .filter(input -> !timed.contains(input))
            .collect(Collectors.toCollection(HashSet::new));
    for (WorkloadJob job : all.reversed()) {
      if (needed.contains(job.name())) {
        needed.addAll(job.inputs());
      }
    }
    return new BenchmarkJobList(
        all.stream().filter(job -> needed.contains(job.name())).toList(),
        chosen.stream().map(job -> job.waitingOnlyFor(timed)).toList());
  }

  public boolean times(WorkloadJob job) {
    return timed.stream().anyMatch(other -> other.name().equals(job.name()));
  }
}
