package io.stowage.bench.hostile;

import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.runner.DuckDbAnswerChecker;
import io.stowage.bench.runner.WorkloadRunner;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench hostile}: sends statements that try to exhaust a node's memory, stack or
 * time, while a freight night runs.
 */
@Command(
    name = "hostile",
    description =
        "Sends hostile statements and data to small workers, beside a freight night. No node may die or run out of memory, and the night must be right.",
    showDefaultValues = true)
public final class HostileStatementFuzzer implements Callable<Integer> {
  /** The kinds of episode, which are used in turn. */
  private static final List<Consumer<HostileFuzzEpisode>> KINDS =
      List.of(
          WideTextQueryGenerator::run,
          LongTextExpressionGenerator::run,
          HugeStatementGenerator::run,
          EndlessStatementGenerator::run,
          ManyColumnQueryGenerator::run,
          HostileCopyInputGenerator::blocks,
          HugeStatementGenerator::parameters,
          HugeStatementGenerator::partitions,
          HostileCopyInputGenerator::records,
          WideTextQueryGenerator::run,
          LongTextExpressionGenerator::run,
          HugeStatementGenerator::run,
          LargeMetadataGenerator::run,
          ExpensivePlanGenerator::run,
          HostileHttpConnections::run,
          LargeNestedValueGenerator::arrays,
          LargeNestedValueGenerator::json,
          ExpandingStatementGenerator::recursions,
          ExpandingStatementGenerator::functions,
          ConstraintAndHistoryGenerator::constraints,
          ConstraintAndHistoryGenerator::history);

  private static final int TRACED_LINES = 14;
  private static final int JOBS_PER_NIGHT = 40;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  /**
   * Work that goes on for this long after its cancellation is not merely slowed by a busy machine.
   */
  private static final Duration STUCK = Duration.ofSeconds(20);

  @Spec CommandSpec command;

  @Option(
      names = "--episodes",
      paramLabel = "N",
      description = "How many episodes, of up to ten statements each.")
  int episodes = 630;

  @Option(
      names = "--first",
      paramLabel = "N",
      description = "The number of the first episode, to repeat one.")
  int first;

  @Option(
      names = "--step",
      paramLabel = "N",
      description = "From one episode's number to the next. 21 keeps to one kind.")
  int step = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the episodes.")
  long seed = 1;

  @Option(
      names = "--megabytes",
      paramLabel = "N",
      description = "About the most data of one episode.")
  int megabytes = 300;

  @Option(names = "--clients", paramLabel = "N", description = "Episodes at a time.")
  int clients = 3;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers, of two cores and 300 MB each.")
  int workers = 3;

  // On, it measures how soon a cancelled statement frees the cluster, which was 21 to 514 ms. It is
  // off because it lengthens the run. Turn it on after a change to cancellation or to an operator's
  // loops. See journal/bounded-memory.md.
  @Option(
      names = "--time-cancels",
      description =
          "Afterwards, times how soon the cluster is idle when each endless statement has been cancelled.")
  boolean timeCancels;

  @Option(names = "--verbose", description = "Prints every statement, and how it ended.")
  boolean verbose;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where the cluster's files go.")
  Path scratchParent;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:stowage.launcher:-./stowage}",
      description = "The command that starts the cluster.")
  Path launcher;

  private final HostileFuzzResults findings = new HostileFuzzResults();
  private final AtomicInteger started = new AtomicInteger();

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException, ExecutionException {
    PrintWriter out = command.commandLine().getOut();
    try (TemporaryFolder scratch = TemporaryFolder.in(scratchParent);
        LocalClusterController cluster =
            new LocalClusterController(launcher, scratch.folder().resolve("cluster"))) {
      cluster.start(
          List.of(
              "--port",
              "0",
              "--workers",
              Integer.toString(workers),
              "--worker-cores",
              "2",
              "--worker-memory",
              "300m",
              "--coordinator-memory",
              "640m",
              "--catalog-memory",
              "320m"));
      List<LocalClusterController.Node> nodes = cluster.nodes();
      List<URI> urls = cluster.urls();
      try {
        int rightJobs =
            attackBesideNights(urls, cluster.status().console(), nodes, scratch.folder());
        out.printf(
            "episodes=%d statements=%s right_night_jobs=%d%n",
            episodes, findings.outcomes(), rightJobs);
        out.println(findings.latestTimeout());
        var _ = awaitIdle(nodes, "the episodes");
        if (timeCancels) {
          timeCancels(urls, nodes, out);
        }
      } catch (SQLException | IOException e) {
        findings.problem("the night could not go on", e.toString());
      }
      for (LocalClusterController.Node node : nodes) {
        inspect(node);
      }
    }
    findings.problems().forEach(out::println);
    out.println("problems=" + findings.problems().size());
    return findings.problems().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /**
   * Runs nights for as long as the episodes last, and returns how many of their jobs were right.
   */
  private int attackBesideNights(
      List<URI> urls, URI console, List<LocalClusterController.Node> nodes, Path scratch)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    FreightWorkload freight = new FreightWorkload(0.01, seed);
    int right = 0;
    try (StowageSystemUnderTest system = new StowageSystemUnderTest(urls, "aware");
        DuckDbAnswerChecker answers = new DuckDbAnswerChecker(freight.tables(), scratch);
        ExecutorService threads = Executors.newFixedThreadPool(clients)) {
      WorkloadRunner runner = new WorkloadRunner(system, answers, 4, _ -> {});
      runner.load(freight.tables());
      List<Future<?>> attackers = new ArrayList<>();
      attackers.add(threads.submit(() -> replayReported(urls)));
      for (int client = 0; client < clients; client++) {
        String table = "hostile" + client;
        attackers.add(threads.submit(() -> attack(urls, console, nodes, table)));
      }
      for (int round = 0; round == 0 || !attackers.stream().allMatch(Future::isDone); round++) {
        for (BenchmarkJobOutcome job :
            runner.run(
                BenchmarkJobList.of(freight, _ -> true, "night", JOBS_PER_NIGHT, seed + round),
                WorkloadRunner.TimingListener.NONE)) {
          if (job.problem() == null) {
            right++;
          } else {
            findings.problem("night job " + job.job(), job.problem());
          }
        }
      }
      for (Future<?> attacker : attackers) {
        attacker.get();
      }
    }
    return right;
  }

  private @Nullable Void replayReported(List<URI> urls) throws SQLException {
    try (HostileStatementClient client = new HostileStatementClient(urls, findings, this::trace)) {
      KnownCrashingStatements.run(client);
    }
    return null;
  }

  /** Takes episodes until none is left or a node has died. */
  private @Nullable Void attack(
      List<URI> urls, URI console, List<LocalClusterController.Node> nodes, String table)
      throws SQLException {

    for (int next = started.getAndIncrement();
        next < episodes && nodes.stream().allMatch(HostileStatementFuzzer::isAlive);
        next = started.getAndIncrement()) {
      int episode = first + next * step;
      try (HostileStatementClient client =
          new HostileStatementClient(
              urls, findings, line -> trace("episode " + episode + ": " + line))) {
        Random random = new Random(new SplittableRandom(seed << 32 | episode).nextLong());
        KINDS
            .get(episode % KINDS.size())
            .accept(new HostileFuzzEpisode(client, random, table, megabytes << 20, console));
      }
    }
    return null;
  }

  private void timeCancels(List<URI> urls, List<LocalClusterController.Node> nodes, PrintWriter out)
      throws SQLException, InterruptedException {
    try (HostileStatementClient client = new HostileStatementClient(urls, findings, this::trace)) {
      for (String statement : EndlessStatementGenerator.ALL) {
        String sql = statement.replace("$t", "endless");
        long start = System.nanoTime();
        client.abandon(sql, AllowedErrors.LIMIT, TIMEOUT);
        Duration answered = Duration.ofNanos(System.nanoTime() - start).minus(TIMEOUT);
        out.printf(
            "answered %5d ms and idle %5d ms after the timeout: %.100s%n",
            answered.toMillis(), answered.plus(awaitIdle(nodes, sql)).toMillis(), sql);
      }
    }
  }

  /** How long it takes until the nodes together use less than half a core. */
  private Duration awaitIdle(List<LocalClusterController.Node> nodes, String after)
      throws InterruptedException {
    long start = System.nanoTime();
    while (true) {
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      Duration before = processorTime(nodes);
      Thread.sleep(SAMPLE_INTERVAL);
      if (processorTime(nodes).minus(before).compareTo(SAMPLE_INTERVAL.dividedBy(2)) < 0) {
        return waited;
      }
      if (waited.compareTo(STUCK) > 0) {
        findings.problem("the cluster is still busy after", after);
        return waited;
      }
    }
  }

  private static Duration processorTime(List<LocalClusterController.Node> nodes) {
    return nodes.stream()
        .flatMap(
            node ->
                ProcessHandle.of(node.pid())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  /**
   * Checks that a node is alive and logged no fatal error. A worker survives running out of memory,
   * but that is a last defence which must never be needed.
   */
  private void inspect(LocalClusterController.Node node) throws IOException {
    if (!isAlive(node)) {
      findings.problem("a node has died", node.name());
    }
    List<String> log =
        Files.readAllLines(
            node.dir().resolveSibling("logs").resolve(node.name() + ".log"),
            StandardCharsets.ISO_8859_1);
    for (int line = 0; line < log.size(); line++) {
      if (log.get(line).matches(".*(OutOfMemory|StackOverflow)Error.*")) {
        findings.problem(node.name() + " logged", log.get(line));
        trace(
            String.join(
                "\n",
                log.subList(Math.max(0, line - 1), Math.min(log.size(), line + TRACED_LINES))));
      }
    }
  }

  private static boolean isAlive(LocalClusterController.Node node) {
    return ProcessHandle.of(node.pid()).filter(ProcessHandle::isAlive).isPresent();
  }

  private void trace(String line) {
    if (verbose) {
      command
          .commandLine()
          .getErr()
          .println(LocalTime.now(ZoneOffset.UTC).withNano(0) + " " + line);
    }
  }
}
