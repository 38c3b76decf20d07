package io.stowage.bench.runner;

import io.stowage.bench.network.ClusterNetworkLinks;
import io.stowage.bench.systems.FinishedJobPoller;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures the {@link ClusterUsage} of rounds. A round starts only when no copy is pending, and the
 * links stay capped until its own copies exist, so that each round pays for exactly its own bytes.
 *
 * @param workersCpuSeconds gives the processor time of all the workers so far, if it can be known
 * @param workCounts gives what the workers have counted so far
 * @param nodes the cluster's processes on this machine
 */
public record ClusterUsageMeter(
    StowageSystemUnderTest cluster,
    ClusterNetworkLinks links,
    Supplier<OptionalDouble> workersCpuSeconds,
    Supplier<Map<String, Long>> workCounts,
    List<ProcessHandle> nodes,
    ThirdCopyWaiter copies) {
  private record Worker(long incarnation, long cores) {}

  private record Sample(
      long nanos,
      Optional<ClusterNetworkLinks.Counters> counters,
      OptionalDouble cpuSeconds,
      double nodesCpuSeconds) {
    double secondsSince(Sample earlier) {
      return (nanos - earlier.nanos) / 1e9;
    }

    Optional<ClusterNetworkLinks.Counters> countersSince(Sample earlier) {
      return counters.flatMap(now -> earlier.counters.map(now::minus));
    }
  }

  /**
   * The measurement of one round, which also tells {@code inner} when the jobs start, and when
   * their last copy exists.
   */
  public Measurement around(WorkloadRunner.TimingListener inner) throws SQLException {
    return new Measurement(inner);
  }

  /** To be passed to {@link WorkloadRunner#run}, and then asked for its result. */
  public final class Measurement implements WorkloadRunner.TimingListener {
    private final WorkloadRunner.TimingListener inner;
    private Map<String, Worker> workers = Map.of();
    private List<String> workersLost = List.of();
    private long startEpochSecond;
    private Sample start = new Sample(0, Optional.empty(), OptionalDouble.empty(), 0);
    private Sample jobsEnded = start;
    private Sample copiesEnded = start;
    private Optional<Long> backlog = Optional.empty();
    private boolean copied;
    private final FinishedJobPoller history;
    private long backgroundBytes;
    private double compilerSeconds;
    private final Map<String, Long> counted = new LinkedHashMap<>();

    private Measurement(WorkloadRunner.TimingListener inner) throws SQLException {
      history = new FinishedJobPoller(cluster);
      this.inner = inner;
    }

    @Override
    public void starting() throws SQLException, IOException, InterruptedException {
      copies.await();
      workers = workersUp();
      workCounts.get().forEach((name, count) -> counted.put(name, -count));
      inner.starting();
      links.cap();
      startEpochSecond = Instant.now().getEpochSecond();
      compilerSeconds = -ProcessCpuTime.compilerSeconds(nodes);
      start = sample();
    }

    @Override
    public void ended() throws SQLException, IOException, InterruptedException {
      backlog = copyBacklog();
      jobsEnded = sample();
      copied = copies.tryAwait();
      copiesEnded = sample();
      inner.ended();
      compilerSeconds += ProcessCpuTime.compilerSeconds(nodes);
      workCounts.get().forEach((name, count) -> counted.merge(name, count, Long::sum));
      backgroundBytes = ReportedJobCosts.sum(history.next().backgroundJobs()).networkBytes();
      Map<String, Worker> now = workersUp();
      workersLost =
          workers.entrySet().stream()
              .filter(before -> !before.getValue().equals(now.get(before.getKey())))
              .map(Map.Entry::getKey)
              .sorted()
              .toList();
      links.uncap();
    }

    /** {@code costs} are those of all the round's jobs. */
    public ClusterUsage result(ReportedJobCosts costs) {
      long exchanges = costs.amount(JobCostMetric.WIRE_BYTES);
      long replicas = costs.amount(JobCostMetric.REPLICA_BYTES);
      long repeated = costs.amount(JobCostMetric.RETRY_BYTES);
      Optional<Long> toSelf = costs.of(JobCostMetric.LOCAL_WIRE_BYTES).map(Double::longValue);
      double betweenWorkers = (double) (exchanges - toSelf.orElse(0L));
      double jobsSeconds = jobsEnded.secondsSince(start);
      Optional<ClusterNetworkLinks.Counters> carried = copiesEnded.countersSince(start);
      long cores = workers.values().stream().mapToLong(Worker::cores).sum();
      return new ClusterUsage(
          workers.size(),
          startEpochSecond,
          jobsSeconds,
          copied ? copiesEnded.secondsSince(jobsEnded) : null,
          exchanges,
          toSelf.orElse(null),
          replicas,
          backlog.orElse(null),
          repeated,
          backgroundBytes,
          exchanges + replicas + repeated + backgroundBytes,
          costs.amount(JobCostMetric.RETRIES),
          workersLost,
          copied ? linkShare(betweenWorkers + replicas, copiesEnded) : null,
          linkShare(
              betweenWorkers + replicas - backlog.orElse(replicas / (ThirdCopyWaiter.COPIES - 1)),
              jobsEnded),
          carried.map(ClusterNetworkLinks.Counters::bytes).orElse(null),
          jobsEnded
              .countersSince(start)
              .map(counters -> linkShare((double) counters.bytes(), jobsEnded))
              .orElse(null),
          carried.map(ClusterNetworkLinks.Counters::packets).orElse(null),
          carried.map(ClusterNetworkLinks.Counters::droppedPackets).orElse(null),
          start.cpuSeconds().isEmpty()
              ? null
              : (jobsEnded.cpuSeconds().orElseThrow() - start.cpuSeconds().orElseThrow())
                  / (cores * jobsSeconds),
          nodes.isEmpty() ? null : copiesEnded.nodesCpuSeconds() - start.nodesCpuSeconds(),
          nodes.isEmpty() ? null : Math.max(0, compilerSeconds),
          counted);
    }

    private @Nullable Double linkShare(double bytes, Sample until) {
      OptionalDouble capacity = links.capacity(workers.size());
      return capacity.isPresent()
          ? bytes / (capacity.getAsDouble() * until.secondsSince(start))
          : null;
    }
  }

  private Sample sample() throws IOException {
    return new Sample(
        System.nanoTime(),
        links.counters(),
        workersCpuSeconds.get(),
        ProcessCpuTime.seconds(nodes));
  }

  private Optional<Long> copyBacklog() throws SQLException {
    if (!cluster.hasColumn("system.tables", "pending_copy_bytes")) {
      return Optional.empty();
    }
    return Optional.of(cluster.number("SELECT sum(pending_copy_bytes) FROM system.tables"));
  }

  private Map<String, Worker> workersUp() throws SQLException {
    return cluster
        .query(
            "SELECT name, incarnation, cores FROM system.nodes WHERE role = 'worker' AND state = 'up'")
        .values()
        .stream()
        .collect(
            Collectors.toMap(
                row -> String.valueOf(row.getFirst()),
                row -> new Worker(number(row.get(1)), number(row.get(2)))));
  }

  private static long number(@Nullable Object value) {
    return value instanceof Number number ? number.longValue() : 0;
  }
}
