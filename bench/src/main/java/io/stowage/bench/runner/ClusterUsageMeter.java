package io.stowage.bench.runner;

import io.stowage.bench.network.ClusterNetworkLinks;
import io.stowage.bench.systems.FinishedJobPoller;
import io.stowage.bench.systems.JobCostMetric;
import io.stowage.bench.systems.ReportedJobCosts;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Measures the {@link ClusterUsage} of rounds. A round starts only when no copy is pending, and the
 * links stay capped until its own copies exist, so that each round pays for exactly its own bytes.
 *
 * @param workersCpuSeconds gives the processor time of all the workers so far, if it can be known
 * @param copiesTimeout how long to wait for pending copies
 */
public record ClusterUsageMeter(
    StowageSystemUnderTest cluster,
    ClusterNetworkLinks links,
    Supplier<OptionalDouble> workersCpuSeconds,
    Duration copiesTimeout,
    Consumer<String> progress) {
  private static final int COPIES = 3;
  private static final Duration SHORTEST_POLL = Duration.ofMillis(50);
  private static final Duration LONGEST_POLL = Duration.ofSeconds(1);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  private record Worker(String machine, long incarnation, long cores) {}

  private record Sample(
      long nanos, Optional<ClusterNetworkLinks.Counters> counters, OptionalDouble cpuSeconds) {
    double secondsSince(Sample earlier) {
      return (nanos - earlier.nanos) / 1e9;
    }

    Optional<ClusterNetworkLinks.Counters> countersSince(Sample earlier) {
      return counters.flatMap(now -> earlier.counters.map(now::minus));
    }
  }

  /** Waits until every table has all its replicas. Returns false if that took too long. */
  public boolean awaitCopies() throws SQLException, InterruptedException {
    Instant start = Instant.now();
    Duration nextReport = REPORT_INTERVAL;
    for (long pending = tablesLackingCopies(); pending > 0; pending = tablesLackingCopies()) {
      Duration waited = Duration.between(start, Instant.now());
      if (waited.compareTo(copiesTimeout) >= 0) {
        progress.accept("Gave up waiting for the copies of %d tables".formatted(pending));
        return false;
      }
      if (waited.compareTo(nextReport) >= 0) {
        progress.accept("%d tables lack copies after %d s".formatted(pending, waited.toSeconds()));
        nextReport = nextReport.plus(REPORT_INTERVAL);
      }
      Thread.sleep(
          Math.clamp(waited.toMillis() / 20, SHORTEST_POLL.toMillis(), LONGEST_POLL.toMillis()));
    }
    return true;
  }

  /** The measurement of one round, which also tells {@code inner} when the jobs start and end. */
  public Measurement around(WorkloadRunner.TimingListener inner) throws SQLException {
    return new Measurement(inner);
  }

  /** To be passed to {@link WorkloadRunner#run}, and then asked for its result. */
  public final class Measurement implements WorkloadRunner.TimingListener {
    private final WorkloadRunner.TimingListener inner;
    private Map<String, Worker> workers = Map.of();
    private List<String> workersLost = List.of();
    private long startEpochSecond;
    private Sample start = new Sample(0, Optional.empty(), OptionalDouble.empty());
    private Sample jobsEnded = start;
    private Sample copiesEnded = start;
    private Optional<Long> backlog = Optional.empty();
    private boolean copied;
    private final FinishedJobPoller history;
    private long backgroundBytes;

    private Measurement(WorkloadRunner.TimingListener inner) throws SQLException {
      history = new FinishedJobPoller(cluster);
      this.inner = inner;
    }

    @Override
    public void starting() throws SQLException, IOException, InterruptedException {
      if (!awaitCopies()) {
        throw new IOException("earlier copies are still pending, and would distort the round");
      }
      workers = workersUp();
      inner.starting();
      links.cap();
      startEpochSecond = Instant.now().getEpochSecond();
      start = sample();
    }

    @Override
    public void ended() throws SQLException, IOException, InterruptedException {
      inner.ended();
      backlog = copyBacklog();
      jobsEnded = sample();
      copied = awaitCopies();
      copiesEnded = sample();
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
      long copies = costs.amount(JobCostMetric.REPLICA_BYTES);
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
          copies,
          backlog.orElse(null),
          repeated,
          backgroundBytes,
          exchanges + copies + repeated + backgroundBytes,
          costs.amount(JobCostMetric.RETRIES),
          workersLost,
          copied ? linkShare(betweenWorkers + copies, copiesEnded) : null,
          linkShare(betweenWorkers + copies - backlog.orElse(copies / (COPIES - 1)), jobsEnded),
          carried.map(ClusterNetworkLinks.Counters::bytes).orElse(null),
          jobsEnded
              .countersSince(start)
              .map(counters -> linkShare((double) counters.bytes(), jobsEnded))
              .orElse(null),
          carried.map(ClusterNetworkLinks.Counters::droppedPackets).orElse(null),
          start.cpuSeconds().isEmpty()
              ? null
              : (jobsEnded.cpuSeconds().orElseThrow() - start.cpuSeconds().orElseThrow())
                  / (cores * jobsSeconds));
    }

    private @Nullable Double linkShare(double bytes, Sample until) {
      OptionalDouble capacity = links.capacity(workers.size());
      return capacity.isPresent()
          ? bytes / (capacity.getAsDouble() * until.secondsSince(start))
          : null;
    }
  }

  private Sample sample() throws IOException {
    return new Sample(System.nanoTime(), links.counters(), workersCpuSeconds.get());
  }

  private Optional<Long> copyBacklog() throws SQLException {
    if (!cluster.hasColumn("system.tables", "pending_copy_bytes")) {
      return Optional.empty();
    }
    return Optional.of(cluster.number("SELECT sum(pending_copy_bytes) FROM system.tables"));
  }

  private long tablesLackingCopies() throws SQLException {
    long machines = workersUp().values().stream().map(Worker::machine).distinct().count();
    String count =
        """
        SELECT count(*) FROM system.tables
        WHERE files > 0 AND min_copies < CASE WHEN layout LIKE 'REPLICATED%%' THEN %d ELSE %d END"""
            .formatted(machines, Math.min(COPIES, machines));
    return cluster.number(count);
  }

  private Map<String, Worker> workersUp() throws SQLException {
    return cluster
        .query(
            "SELECT name, machine, incarnation, cores FROM system.nodes WHERE role = 'worker' AND state = 'up'")
        .values()
        .stream()
        .collect(
            Collectors.toMap(
                row -> String.valueOf(row.getFirst()),
                row ->
                    new Worker(
                        String.valueOf(row.get(1)), number(row.get(2)), number(row.get(3)))));
  }

  private static long number(@Nullable Object value) {
    return value instanceof Number number ? number.longValue() : 0;
  }
}
