package io.stowage.bench.scheduling;

import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobStatistics.Percentiles;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.ConcurrentSteps;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code ./stowage bench small-beside-large}. Small jobs arrive on a timetable, first on an idle
 * cluster and then beside long jobs of other users. The main figure is the ratio of their 99th
 * percentiles. The long jobs' time shows whether the gain comes from starving them.
 */
@Command(
    name = "small-beside-large",
    description = "Times small jobs alone, and then beside long jobs of other users.",
    showDefaultValues = true)
public final class SmallBesideLargeCommand implements Callable<Integer> {
  private static final int SMALL_USERS = 30;
  private static final int WARM_UP_JOBS_PER_SMALL_JOB = 3;
  private static final int WARM_UP_AT_ONCE = 4;
  private static final int LARGE_WARM_UP_FRACTION = 20;
  private static final int LARGEST_FIRST_CONSTANT = 1_000_000;

  /** Lets the long jobs take the cores before the first small job arrives. */
  private static final Duration HEAD_START = Duration.ofSeconds(1);

  @Mixin OneCoreClusterOptions options;

  @Option(names = "--jobs", paramLabel = "N", description = "Small jobs in each of the two phases.")
  int jobs = 100;

  @Option(names = "--rate", paramLabel = "X", description = "Small jobs a second.")
  double rate = 5;

  @Option(names = "--large-jobs", paramLabel = "N", description = "Long jobs at a time.")
  int largeJobs = 2;

  private final Queue<Supplier<Optional<String>>> checks = new ConcurrentLinkedQueue<>();
  private final AtomicLong constant = new AtomicLong();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.require(jobs > 0 && rate > 0 && largeJobs > 0, "The rate and counts must be positive.");
    constant.set(new Random(options.seed).nextInt(LARGEST_FIRST_CONSTANT));
    NamedFigures figures;
    try (TemporaryFolder scratch = options.premises.scratch();
        LocalClusterController controller = options.premises.cluster(scratch)) {
      OneCoreCluster cluster = OneCoreCluster.start(controller, options, 1);
      try (var _ = new NoNaiveFallbackAssertion(cluster.urls());
          StowageSystemUnderTest admin = cluster.admin();
          SimulatedUsers users =
              SimulatedUsers.create(admin, cluster.urls(), SMALL_USERS + largeJobs, "aware")) {
        options.progress("Loading the tables");
        queries().load(admin);
        warmUp(users);
        cluster.pinWorkers();
        figures = measure(cluster, admin, users);
      }
    }
    return options.report(figures, checks.stream().flatMap(check -> check.get().stream()).toList());
  }

  private SmallAndLargeQueries queries() {
    return SmallAndLargeQueries.atScale(options.scale);
  }

  private void warmUp(SimulatedUsers users) throws IOException, InterruptedException {
    options.progress("Warming up");
    long keys = Math.ceilDiv(queries().keys(), LARGE_WARM_UP_FRACTION);
    for (int user = SMALL_USERS; user < SMALL_USERS + largeJobs; user++) {
      time(users, user, queries().large(constant.incrementAndGet(), keys));
    }
    ConcurrentSteps.forEach(
        IntStream.range(0, WARM_UP_JOBS_PER_SMALL_JOB * jobs).boxed().toList(),
        WARM_UP_AT_ONCE,
        job -> timeSmallJob(users, job));
  }

  private NamedFigures measure(
      OneCoreCluster cluster, StowageSystemUnderTest admin, SimulatedUsers users)
      throws InterruptedException, SQLException {
    options.progress("Small jobs alone");
    ClusterJobTotals totals = ClusterJobTotals.fromNow(admin);
    double cpuBefore = ProcessCpuTime.seconds(cluster.processes());
    Percentiles alone = percentiles(sendSmallJobs(users));
    double cpuSeconds = ProcessCpuTime.seconds(cluster.processes()) - cpuBefore;
    double megabytes = totals.exchangedMegabytes();

    options.progress("Small jobs beside %d long ones".formatted(largeJobs));
    Queue<Double> largeSeconds = new ConcurrentLinkedQueue<>();
    Percentiles beside = percentiles(sendSmallJobsBesideLargeOnes(users, largeSeconds));
    return new NamedFigures()
        .add("p99_ratio", beside.p99() / alone.p99())
        .add("cpu_ms_per_job", 1e3 * cpuSeconds / jobs)
        .add("mb_per_job", megabytes / jobs)
        .add("alone_p50_ms", 1e3 * alone.p50())
        .add("alone_p99_ms", 1e3 * alone.p99())
        .add("beside_p50_ms", 1e3 * beside.p50())
        .add("beside_p99_ms", 1e3 * beside.p99())
        .add("longest_large_s", largeSeconds.stream().reduce(0.0, Math::max));
  }

  /** A long job that ends is followed by another, until the last small job has been sent. */
  private List<CompletableFuture<Double>> sendSmallJobsBesideLargeOnes(
      SimulatedUsers users, Queue<Double> largeSeconds) throws InterruptedException {
    AtomicBoolean allSent = new AtomicBoolean();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int large = 0; large < largeJobs; large++) {
        int user = SMALL_USERS + large;
        threads.execute(
            () -> {
              while (!allSent.get()) {
                largeSeconds.add(time(users, user, queries().large(constant.incrementAndGet())));
              }
            });
      }
      try {
        Thread.sleep(HEAD_START);
        return sendSmallJobs(users);
      } finally {
        allSent.set(true);
      }
    }
  }

  /** Sends each job at its time, whether or not the earlier ones have ended. */
  private List<CompletableFuture<Double>> sendSmallJobs(SimulatedUsers users)
      throws InterruptedException {
    List<CompletableFuture<Double>> sent = new ArrayList<>();
    long start = System.nanoTime();
    for (int job = 0; job < jobs; job++) {
      int number = job;
      Thread.sleep(Duration.ofNanos(start + (long) (1e9 * job / rate) - System.nanoTime()));
      sent.add(
          CompletableFuture.supplyAsync(
              () -> timeSmallJob(users, number), Thread::startVirtualThread));
    }
    return sent;
  }

  private static Percentiles percentiles(List<CompletableFuture<Double>> seconds) {
    return Percentiles.of(seconds.stream().mapToDouble(CompletableFuture::join));
  }

  private double timeSmallJob(SimulatedUsers users, int number) {
    return time(users, number % SMALL_USERS, queries().small(constant.incrementAndGet()));
  }

  /** Returns the job's seconds, and keeps its answer to be checked at the end. */
  private double time(SimulatedUsers users, int user, CheckedQuery query) {
    long start = System.nanoTime();
    try {
      JdbcResultRows rows = users.session(user).longQuery(query.sql());
      checks.add(() -> query.problem(rows));
    } catch (SQLException e) {
      checks.add(() -> Optional.of("FAILED: %s, for %s".formatted(e.getMessage(), query.sql())));
    }
    return (System.nanoTime() - start) / 1e9;
  }
}
