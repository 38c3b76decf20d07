package io.stowage.bench.scheduling;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobStatistics.Percentiles;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code ./stowage bench uneven-fleet}. Two users repeat jobs that span all workers, while eight
 * others send small ones. A phase with slow workers and one with pausing workers are each compared
 * with the healthy phases before and after it.
 */
@Command(
    name = "uneven-fleet",
    description =
        "Times wide and small jobs while a few workers are slow, and while workers pause.",
    showDefaultValues = true)
public final class UnevenFleetCommand implements Callable<Integer> {
  private static final int WIDE_USERS = 2;
  private static final int SMALL_USERS = 8;
  private static final long WIDE_HUNDREDS_OF_ROWS = 1_200_000;
  private static final long SMALL_HUNDREDS_OF_ROWS = 120_000;
  private static final int SMALL_KEPT_PERCENT = 5;
  private static final Duration SMALL_JOB_INTERVAL = Duration.ofMillis(500);
  private static final int LARGEST_FIRST_CONSTANT = 1000;
  private static final double HEALTHY_SHARE_OF_A_PHASE = 2.0 / 3;

  /** How long the faults go on for the jobs that a phase leaves unfinished. */
  private static final int OVERTIME_SECONDS = 240;

  @Mixin OneCoreClusterOptions options;
  @Mixin WorkerFaultLoop.Options faults = new WorkerFaultLoop.Options();

  @Option(
      names = "--seconds",
      paramLabel = "X",
      description = "Of a phase with faults. A healthy one has two thirds of that.")
  double seconds = 60;

  @Option(names = "--warmup-seconds", paramLabel = "X", description = "Of jobs that are not timed.")
  double warmupSeconds = 240;

  private final Queue<String> problems = new ConcurrentLinkedQueue<>();
  private final AtomicLong constant = new AtomicLong();

  private record Phase(
      int jobs, double wideMean, double smallP95, double exchangedMb, double repeatedMb) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.require(seconds > 0 && warmupSeconds > 0, "The phases' seconds must be positive.");
    faults.validate(options);
    try (TemporaryFolder scratch = options.premises.scratch();
        LocalClusterController controller = options.premises.cluster(scratch)) {
      OneCoreCluster cluster = OneCoreCluster.start(controller, options, 1);
      try (var _ = new NoNaiveFallbackAssertion(cluster.urls());
          StowageSystemUnderTest admin = cluster.admin();
          SimulatedUsers users =
              SimulatedUsers.create(admin, cluster.urls(), WIDE_USERS + SMALL_USERS, "aware")) {
        options.progress("Loading the tables");
        for (int user = 0; user < WIDE_USERS + SMALL_USERS; user++) {
          users.session(user).load(tableOf(user).table());
        }
        new ThirdCopyWaiter(admin).await();
        NamedFigures figures = measure(controller, cluster, admin, users);
        return options.report(figures, List.copyOf(problems));
      }
    }
  }

  private NamedFigures measure(
      LocalClusterController controller,
      OneCoreCluster cluster,
      StowageSystemUnderTest admin,
      SimulatedUsers users)
      throws IOException, InterruptedException, SQLException {
    Random random = new Random(options.seed);
    constant.set(random.nextInt(LARGEST_FIRST_CONSTANT));
    double healthySeconds = seconds * HEALTHY_SHARE_OF_A_PHASE;
    run("warm-up", warmupSeconds, admin, users);
    cluster.pinWorkers();

    double cpuBefore = ProcessCpuTime.seconds(cluster.processes());
    Phase first = run("healthy", healthySeconds, admin, users);
    double cpuSeconds = ProcessCpuTime.seconds(cluster.processes()) - cpuBefore;

    NamedFigures details = new NamedFigures();
    double worstWide = 0;
    Phase before = first;
    for (WorkerFaultLoop.Kind kind :
        List.of(WorkerFaultLoop.Kind.SLOW, WorkerFaultLoop.Kind.PAUSES)) {
      Phase disturbed;
      try (var loop =
          new WorkerFaultLoop(
              kind, faults, controller, cluster, random, seconds + OVERTIME_SECONDS)) {
        disturbed = run(kind.label(), seconds, admin, users);
        details.add(kind.label() + "_faults", loop.faults());
      }
      Phase after = run("healthy", healthySeconds, admin, users);
      double wide = 2 * disturbed.wideMean() / (before.wideMean() + after.wideMean());
      double small = 2 * disturbed.smallP95() / (before.smallP95() + after.smallP95());
      details
          .add(kind.label() + "_wide_ratio", wide)
          .add(kind.label() + "_small_ratio", small)
          .add(kind.label() + "_repeated_mb", disturbed.repeatedMb());
      worstWide = Math.max(worstWide, wide);
      before = after;
    }
    return new NamedFigures()
        .add("wide_ratio", worstWide)
        .add("cpu_ms_per_job", 1e3 * cpuSeconds / first.jobs())
        .add("mb_per_job", first.exchangedMb() / first.jobs())
        .addAll(details)
        .add("healthy_wide_s", first.wideMean())
        .add("healthy_small_p95_s", first.smallP95());
  }

  /** Sends jobs for so long, at least one for each wide user, and waits until all have ended. */
  private Phase run(String title, double length, StowageSystemUnderTest admin, SimulatedUsers users)
      throws InterruptedException, SQLException {
    ClusterJobTotals totals = ClusterJobTotals.fromNow(admin);
    Queue<Double> wide = new ConcurrentLinkedQueue<>();
    Queue<Double> small = new ConcurrentLinkedQueue<>();
    Random smallUsers = new Random(options.seed);
    long end = System.nanoTime() + (long) (1e9 * length);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int user = 0; user < WIDE_USERS; user++) {
        int sender = user;
        threads.execute(
            () -> {
              do {
                time(users, sender, wide);
              } while (System.nanoTime() - end < 0);
            });
      }
      do {
        int sender = WIDE_USERS + smallUsers.nextInt(SMALL_USERS);
        threads.execute(() -> time(users, sender, small));
        Thread.sleep(SMALL_JOB_INTERVAL);
      } while (System.nanoTime() - end < 0);
    }
    Phase phase =
        new Phase(
            wide.size() + small.size(),
            wide.stream().mapToDouble(Double::doubleValue).average().orElse(Double.NaN),
            Percentiles.percentile(
                small.stream().mapToDouble(Double::doubleValue).sorted().toArray(), 95),
            totals.exchangedMegabytes(),
            totals.repeatedMegabytes());
    options.progress(
        title
            + ": "
            + new NamedFigures()
                .add("wide_jobs", wide.size())
                .add("wide_mean_s", phase.wideMean())
                .add("small_jobs", small.size())
                .add("small_p95_s", phase.smallP95())
                .add("exchanged_mb", phase.exchangedMb())
                .add("shuffled_mb", totals.shuffledMegabytes())
                .add("repeated_mb", phase.repeatedMb()));
    return phase;
  }

  private void time(SimulatedUsers users, int user, Queue<Double> times) {
    try {
      tableOf(user)
          .job(constant.incrementAndGet())
          .time(users.session(user), problems::add)
          .ifPresent(times::add);
    } catch (SQLException e) {
      problems.add("FAILED: %s could not connect: %s".formatted(users.nameOf(user), e));
    }
  }

  private RegroupingTable tableOf(int user) {
    boolean wide = user < WIDE_USERS;
    long hundreds = wide ? WIDE_HUNDREDS_OF_ROWS : SMALL_HUNDREDS_OF_ROWS;
    return new RegroupingTable(
        "legs_" + user,
        Math.max(1, Math.round(hundreds * options.scale)),
        wide ? 100 : SMALL_KEPT_PERCENT);
  }
}
