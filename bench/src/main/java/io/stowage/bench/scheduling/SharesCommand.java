package io.stowage.bench.scheduling;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code ./stowage bench shares}. It finds a cluster's peak with jobs of mixed sizes, and then
 * measures deadlines at 90% of that, throughput at ten times that, and the division between two
 * busy pools.
 */
@Command(
    name = "shares",
    description =
        "Measures deadlines under load, throughput under overload, and the shares of busy pools.",
    showDefaultValues = true)
public final class SharesCommand implements Callable<Integer> {
  private static final int USERS = 30;
  private static final int FAVOURED_USERS = 2;
  private static final int FAVOURED_SHARE = 3;
  private static final int SMALLEST_JOBS_PER_TABLE = 600;
  private static final int CLIENTS_PER_CORE = 4;

  @Mixin OneCoreClusterOptions options;

  @Option(names = "--seconds", paramLabel = "N", description = "Length of each of the four phases.")
  int seconds = 50;

  private final Queue<Supplier<Optional<String>>> checks = new ConcurrentLinkedQueue<>();
  private final AtomicLong constant = new AtomicLong();
  private final NamedFigures figures = new NamedFigures();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.require(seconds > 0 && seconds < 60, "--seconds must be from 1 to 59.");
    constant.set(options.seed);
    try (TemporaryFolder scratch = options.premises.scratch();
        LocalClusterController controller = options.premises.cluster(scratch)) {
      OneCoreCluster cluster = OneCoreCluster.start(controller, options, 1);
      try (var _ = new NoNaiveFallbackAssertion(cluster.urls());
          StowageSystemUnderTest admin = cluster.admin();
          SimulatedUsers users = SimulatedUsers.create(admin, cluster.urls(), USERS, "aware")) {
        SmallAndLargeQueries.atScale(options.scale).load(admin);
        var _ = keepBusy(phase("Warming up", users, Math.ceilDiv(seconds, 3)));
        cluster.pinWorkers();
        List<MixedJobPhase.Job> peak = keepBusy(phase("Peak", users, seconds));
        double peakRate = work(peak) / MixedJobPhase.MEAN_SIZE / seconds;
        measureDeadlines(users, 0.9 * peakRate);
        measureOverload(users, 10 * peakRate, peak);
        measurePools(admin, users);
        figures.add("peak_jobs_per_s", peakRate);
      }
    }
    return options.report(figures, checks.stream().flatMap(check -> check.get().stream()).toList());
  }

  private MixedJobPhase phase(String name, SimulatedUsers users, int length) {
    options.progress(name);
    SmallAndLargeQueries queries = SmallAndLargeQueries.atScale(options.scale);
    return new MixedJobPhase(
        users,
        size ->
            queries.large(
                constant.incrementAndGet(),
                Math.ceilDiv(size * queries.keys(), SMALLEST_JOBS_PER_TABLE)),
        checks,
        Duration.ofSeconds(length));
  }

  private List<MixedJobPhase.Job> keepBusy(MixedJobPhase phase) {
    AtomicInteger numbers = new AtomicInteger();
    phase.closedLoop(
        CLIENTS_PER_CORE * options.workers, _ -> runMixed(phase, numbers.getAndIncrement()));
    return phase.done();
  }

  private static void runMixed(MixedJobPhase phase, int number) {
    var _ = phase.run(userOf(number), MixedJobPhase.sizeOf(number), Optional.empty());
  }

  /** Every user sends jobs of every size. */
  private static int userOf(int number) {
    return number % (USERS - 1);
  }

  /** A fifth of the jobs are allowed three times their time alone. */
  private void measureDeadlines(SimulatedUsers users, double rate) throws InterruptedException {
    Map<Integer, Duration> allowed = new HashMap<>();
    for (int size : List.of(1, 10, 100)) {
      MixedJobPhase alone = phase("Alone, at size " + size, users, 600);
      double mean =
          IntStream.range(0, Math.ceilDiv(20, size))
              .mapToDouble(_ -> alone.run(0, size, Optional.empty()).orElseThrow().seconds())
              .average()
              .orElseThrow();
      allowed.put(size, Duration.ofNanos((long) (3e9 * mean)));
    }
    MixedJobPhase phase = phase("Deadlines at 90% load", users, seconds);
    Queue<Boolean> met = new ConcurrentLinkedQueue<>();
    phase.openLoop(
        rate,
        new Random(options.seed),
        number -> {
          int size = MixedJobPhase.sizeOf(number);
          Optional<Duration> time =
              Optional.ofNullable(allowed.get(size))
                  .filter(
                      own ->
                          (number + number / 10 + number / 100) % 5 == 0
                              && own.compareTo(phase.left()) < 0);
          Optional<MixedJobPhase.Job> job = phase.run(userOf(number), size, time);
          time.ifPresent(
              own -> met.add(job.filter(it -> 1e9 * it.seconds() <= own.toNanos()).isPresent()));
        });
    figures
        .add("deadlines_met", (double) Collections.frequency(met, true) / met.size())
        .add("deadlines", met.size());
  }

  private void measureOverload(SimulatedUsers users, double rate, List<MixedJobPhase.Job> peak)
      throws InterruptedException {
    MixedJobPhase phase = phase("Ten times overload", users, seconds);
    phase.openLoop(rate, new Random(options.seed), number -> runMixed(phase, number));
    figures
        .add("overload_jobs", (double) phase.done().size() / peak.size())
        .add("overload_rows", work(phase.done()) / work(peak));
  }

  /** The favoured pool has few users, and both pools have as many jobs waiting. */
  private void measurePools(StowageSystemUnderTest admin, SimulatedUsers users)
      throws SQLException {
    admin.submit("CREATE POOL favoured WITH (share = %d)".formatted(FAVOURED_SHARE));
    for (int user = 0; user < FAVOURED_USERS; user++) {
      admin.submit("ALTER USER %s SET pool = favoured".formatted(users.nameOf(user)));
    }
    MixedJobPhase phase = phase("Two busy pools", users, seconds);
    phase.closedLoop(
        2 * CLIENTS_PER_CORE * options.workers,
        client -> {
          int user =
              client % 2 == 0
                  ? client / 2 % FAVOURED_USERS
                  : FAVOURED_USERS + client / 2 % (USERS - FAVOURED_USERS);
          var _ = phase.run(user, 2, Optional.empty());
        });
    double favoured =
        work(phase.done().stream().filter(job -> job.user() < FAVOURED_USERS).toList())
            / work(phase.done());
    figures
        .add("large_pool_over_due", favoured * (FAVOURED_SHARE + 1) / FAVOURED_SHARE)
        .add("small_pool_over_due", (1 - favoured) * (FAVOURED_SHARE + 1));
  }

  private static double work(List<MixedJobPhase.Job> jobs) {
    return jobs.stream().mapToInt(MixedJobPhase.Job::size).sum();
  }
}
