package io.stowage.bench.scheduling;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code ./stowage bench long-job}. A job is lengthened until it takes about the given time on a
 * healthy cluster. It then runs once under each kind of fault. The main figure is its worst time
 * over the healthy one.
 */
@Command(
    name = "long-job",
    description = "Times a long job while one worker after another is killed, paused or restarted.",
    showDefaultValues = true)
public final class LongJobCommand implements Callable<Integer> {
  /** A healthy run of this share of {@code --seconds} is long enough. */
  private static final double LONG_ENOUGH = 0.8;

  private static final int MOST_GROWTH = 16;

  /** Longer texts would measure the workers' memory. */
  private static final int MOST_REPEATS = 10_000;

  /** The faults end after this many healthy times, so a ratio above it is a lower bound. */
  private static final int CUT_OFF = 4;

  private static final int LARGEST_FIRST_CONSTANT = 1000;

  @Mixin OneCoreClusterOptions options;
  @Mixin WorkerFaultLoop.Options faults = new WorkerFaultLoop.Options();

  @Option(names = "--seconds", paramLabel = "X", description = "The healthy time to aim for.")
  double seconds = 600;

  @Option(
      names = "--repeats",
      paramLabel = "N",
      description =
          "The work for each row, at first. With an earlier run's figure and --seconds 0, the job is that run's.")
  int repeats = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      defaultValue = "kills,pauses,restarts",
      description = "Of slow, pauses, kills and restarts.")
  List<WorkerFaultLoop.Kind> kinds = new ArrayList<>();

  private final List<String> problems = new ArrayList<>();
  private long constant;

  /**
   * @param seconds is not a number if the job failed
   */
  private record Run(double seconds, double exchangedMb, double repeatedMb) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.require(
        seconds >= 0 && repeats > 0, "--repeats must be positive, and --seconds at least 0.");
    faults.validate(options);
    try (TemporaryFolder scratch = options.premises.scratch();
        LocalClusterController controller = options.premises.cluster(scratch)) {
      OneCoreCluster cluster = OneCoreCluster.start(controller, options, 1);
      try (var _ = new NoNaiveFallbackAssertion(cluster.urls());
          StowageSystemUnderTest admin = cluster.admin()) {
        options.progress("Loading the table");
        admin.load(JoinChainJob.atScale(options.scale).table());
        return options.report(measure(controller, cluster, admin), problems);
      }
    }
  }

  private NamedFigures measure(
      LocalClusterController controller, OneCoreCluster cluster, StowageSystemUnderTest admin)
      throws IOException, InterruptedException, SQLException {
    Random random = new Random(options.seed);
    constant = random.nextInt(LARGEST_FIRST_CONSTANT);
    new ThirdCopyWaiter(admin).await();
    run("warm-up", admin);
    cluster.pinWorkers();

    Run healthy;
    double cpuSeconds;
    do {
      double cpuBefore = ProcessCpuTime.seconds(cluster.processes());
      healthy = run("healthy", admin);
      cpuSeconds = ProcessCpuTime.seconds(cluster.processes()) - cpuBefore;
    } while (lengthen(healthy));

    NamedFigures details = new NamedFigures();
    double worst = 0;
    for (WorkerFaultLoop.Kind kind : kinds) {
      new ThirdCopyWaiter(admin).await();
      try (var loop =
          new WorkerFaultLoop(
              kind, faults, controller, cluster, random, CUT_OFF * healthy.seconds())) {
        Run disturbed = run(kind.label(), admin);
        double ratio = disturbed.seconds() / healthy.seconds();
        details
            .add(kind.label() + "_faults", loop.faults())
            .add(kind.label() + "_ratio", ratio)
            .add(kind.label() + "_repeated_mb", disturbed.repeatedMb());
        worst = Math.max(worst, ratio);
      }
    }
    return new NamedFigures()
        .add("worst_ratio", worst)
        .add("cpu_ms_per_job", 1e3 * cpuSeconds)
        .add("mb_per_job", healthy.exchangedMb())
        .addAll(details)
        .add("healthy_s", healthy.seconds())
        .add("repeats", repeats);
  }

  /** Gives each row more work and returns true, unless this run was long enough. */
  private boolean lengthen(Run healthy) throws IOException {
    if (!problems.isEmpty()) {
      throw new IOException("the job does not work on a healthy cluster: " + problems);
    }
    if (healthy.seconds() >= LONG_ENOUGH * seconds) {
      return false;
    }
    if (repeats >= MOST_REPEATS) {
      throw new IOException("the table is too small for so long a job; use a larger --scale");
    }
    double growth = Math.min(MOST_GROWTH, seconds / healthy.seconds());
    repeats = (int) Math.min(MOST_REPEATS, Math.ceil(repeats * growth));
    return true;
  }

  private Run run(String title, StowageSystemUnderTest admin) throws SQLException {
    ClusterJobTotals totals = ClusterJobTotals.fromNow(admin);
    CheckedWrite job =
        new HashingChainJob(JoinChainJob.atScale(options.scale), repeats).write(constant++);
    double taken = job.time(admin, problems::add).orElse(Double.NaN);
    options.progress(
        title + ": " + new NamedFigures().add("seconds", taken).add("repeats", repeats));
    return new Run(taken, totals.exchangedMegabytes(), totals.repeatedMegabytes());
  }
}
