package io.stowage.bench.runner;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * What one round of jobs asked of a Stowage cluster's network and cores. A figure that cannot be
 * known for this cluster is null.
 *
 * @param copiesSeconds from the end of the last job until every file had all its copies; null if
 *     the benchmark gave up waiting
 * @param exchangeBytes {@code wire_bytes}, which includes each worker's deliveries to itself
 * @param selfBytes those deliveries, which cross no link
 * @param copyBytes {@code replica_bytes}: the second and third copies of the outputs
 * @param backlogBytes the part of those that was still pending when the last job ended
 * @param repeatedBytes {@code retry_bytes}
 * @param backgroundBytes all bytes of the system's own jobs that ended during the round. They build
 *     second layouts and compact tables.
 * @param workersLost those that were declared dead, even if they came back
 * @param usefulShare of the links' capacity, from the first job until all copies existed. Useful
 *     are the copies, and the exchanges without deliveries to self. Where the cluster does not
 *     report those, this is an upper bound.
 * @param usefulShareDuringJobs the same until the last job ended, without the backlog. If that is
 *     unknown, all third copies are left out.
 * @param carriedBytes as the kernel counted them, until all copies existed
 * @param carriedShareDuringJobs of the links' capacity, by the kernel's count
 * @param coreShare of the workers' cores, until the last job ended
 * @param cpuSeconds of all nodes, until all copies existed
 * @param compilerSeconds the part of those that just-in-time compilers used
 * @param workCounts the workers' calls, tasks, files and syncs, until all copies existed
 */
public record ClusterUsage(
    int workers,
    long startEpochSecond,
    double jobsSeconds,
    @Nullable Double copiesSeconds,
    long exchangeBytes,
    @Nullable Long selfBytes,
    long copyBytes,
    @Nullable Long backlogBytes,
    long repeatedBytes,
    long backgroundBytes,
    long totalBytes,
    long tasksRestarted,
    List<String> workersLost,
    @Nullable Double usefulShare,
    @Nullable Double usefulShareDuringJobs,
    @Nullable Long carriedBytes,
    @Nullable Double carriedShareDuringJobs,
    @Nullable Long carriedPackets,
    @Nullable Long droppedPackets,
    @Nullable Double coreShare,
    @Nullable Double cpuSeconds,
    @Nullable Double compilerSeconds,
    Map<String, Long> workCounts) {

  /** One line of names and values, for people and scripts alike. */
  public String summary() {
    return new StringJoiner(" ")
        .add("network workers=" + workers)
        .add("start_epoch_s=" + startEpochSecond)
        .add("jobs_s=" + scaled(jobsSeconds, 1))
        .add("third_copies_after_s=" + scaled(copiesSeconds, 1))
        .add("exchange_mb=" + megabytes(exchangeBytes))
        .add("of_which_to_self_mb=" + megabytes(selfBytes))
        .add("copy_mb=" + megabytes(copyBytes))
        .add("of_which_pending_mb=" + megabytes(backlogBytes))
        .add("repeated_mb=" + megabytes(repeatedBytes))
        .add("background_mb=" + megabytes(backgroundBytes))
        .add("total_mb=" + megabytes(totalBytes))
        .add("repeated_pct=" + percent((double) repeatedBytes / Math.max(1, totalBytes)))
        .add("tasks_restarted=" + tasksRestarted)
        .add("workers_lost=" + workersLost.size())
        .add("useful_link_pct=" + useful(usefulShare))
        .add("useful_link_pct_during_jobs=" + useful(usefulShareDuringJobs))
        .add("carried_mb=" + megabytes(carriedBytes))
        .add("carried_link_pct_during_jobs=" + percent(carriedShareDuringJobs))
        .add("dropped_packets=" + (droppedPackets == null ? "-" : droppedPackets))
        .add("core_pct=" + percent(coreShare))
        .add("carried_packets=" + (carriedPackets == null ? "-" : carriedPackets))
        .add("cpu_s=" + scaled(cpuSeconds, 1))
        .add("of_which_compilers_s=" + scaled(compilerSeconds, 1))
        .toString();
  }

  private String useful(@Nullable Double share) {
    return (share != null && selfBytes == null ? "<" : "") + percent(share);
  }

  private static String megabytes(@Nullable Long bytes) {
    return scaled(bytes, 1e-6);
  }

  private static String percent(@Nullable Double share) {
    return scaled(share, 100);
  }

  private static String scaled(@Nullable Number value, double factor) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.1f", value.doubleValue() * factor);
  }
}
