package io.stowage.coordinator.workload;

import com.google.common.collect.Comparators;
import io.stowage.catalog.job.JobMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures what users' jobs take of each co-location group. A job is known only when it has ended.
 * It then counts for as long again as it ran, and for at least half a minute. Safe for many
 * threads.
 */
public final class GroupLoadTracker {
  private static final Duration SHORTEST_WINDOW = Duration.ofSeconds(30);

  /** What a job's calls and files cost each of its workers, beside its tasks. */
  private static final double SECONDS_FOR_EACH_WORKER = 0.012;

  /**
   * Means over the last half minute.
   *
   * @param cores how many the jobs have kept busy
   * @param jobs how many have run at once
   */
  public record Load(double cores, double jobs) {
    public static final Load NONE = new Load(0, 0);

    Load plus(Load other) {
      return new Load(cores + other.cores, jobs + other.jobs);
    }
  }

  private record Job(long group, Load load, Duration window) {}

  private record Counted(Job job, Duration until) {}

  private final List<Job> unsampled = new ArrayList<>();
  private final List<Counted> counted = new ArrayList<>();
  private boolean isWatched;

  public synchronized void add(JobMetrics job) {
    Duration window = Comparators.max(SHORTEST_WINDOW, Duration.ofMillis(job.runningMs()));
    double seconds = job.counters().cpuMicros() / 1e6 + SECONDS_FOR_EACH_WORKER * job.workers();
    var load =
        new Load(seconds * 1000 / window.toMillis(), (double) job.runningMs() / window.toMillis());
    if (isWatched) {
      unsampled.add(new Job(job.group(), load, window));
    }
  }

  /**
   * By the groups' ids. The jobs since the last call are taken to have ended now, so it should be
   * called every few seconds. Those from before the first call do not count.
   */
  public synchronized Map<Long, Load> sample(Duration now) {
    isWatched = true;
    unsampled.forEach(job -> counted.add(new Counted(job, now.plus(job.window()))));
    unsampled.clear();
    counted.removeIf(each -> each.until().compareTo(now) <= 0);
    Map<Long, Load> loads = new TreeMap<>();
    counted.forEach(each -> loads.merge(each.job().group(), each.job().load(), Load::plus));
    return loads;
  }
}
