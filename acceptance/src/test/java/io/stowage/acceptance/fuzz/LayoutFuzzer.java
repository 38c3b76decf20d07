package io.stowage.acceptance.fuzz;

import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.TemporaryFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The layout fuzzer's entry point, which {@code scripts/fuzz} starts. It runs the scenarios of
 * consecutive seeds in parallel.
 */
public final class LayoutFuzzer {
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  private final FuzzCoverageCounts coverage = new FuzzCoverageCounts();
  private final Queue<AssertionError> failures = new ConcurrentLinkedQueue<>();
  private final ScenarioKind kind;
  private final int mostFailures;

  /** What a seed does, and the script that runs such seeds. */
  enum ScenarioKind {
    SINGLE_LAYOUTS("scripts/fuzz"),
    SECOND_LAYOUTS("scripts/fuzz-second-layouts"),
    STORED_JOINS("scripts/fuzz-stored-joins"),
    ORDERED_TABLES("scripts/fuzz-ordered-tables");

    private final String script;

    ScenarioKind(String script) {
      this.script = script;
    }
  }

  /** The fuzzer starts no more seeds once {@code mostFailures} of them have failed. */
  LayoutFuzzer(ScenarioKind kind, int mostFailures) {
    this.kind = kind;
    this.mostFailures = mostFailures;
  }

  /**
   * The arguments are the kind of scenario, the first seed, the number of jobs, of threads, and of
   * failures to stop at.
   */
  public static void main(String[] arguments) {
    long start = System.nanoTime();
    LayoutFuzzer fuzzer =
        new LayoutFuzzer(ScenarioKind.valueOf(arguments[0]), Integer.parseInt(arguments[4]));
    fuzzer.run(
        Long.parseLong(arguments[1]),
        Integer.parseInt(arguments[2]),
        Integer.parseInt(arguments[3]));
    System.out.printf(
        "%s%n%d seeds failed, in %d s%n",
        fuzzer.coverage,
        fuzzer.failures.size(),
        Duration.ofNanos(System.nanoTime() - start).toSeconds());
    System.exit(fuzzer.failures.isEmpty() ? 0 : 1);
  }

  void run(long firstSeed, int jobs, int threads) {
    AtomicLong next = new AtomicLong(firstSeed);
    long end = firstSeed + Math.ceilDiv(jobs, LayoutFuzzScenario.JOBS);
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads).forEach(_ -> pool.execute(() -> work(next, end)));
    }
  }

  /** Starting DuckDB costs as much as several jobs, so each thread keeps one. */
  private void work(AtomicLong next, long end) {
    try (DuckDbDatabase database = new DuckDbDatabase(TEMPORARY, 1)) {
      for (long seed = next.getAndIncrement();
          seed < end && failures.size() < mostFailures;
          seed = next.getAndIncrement()) {
        run(seed, database);
      }
    } catch (Throwable e) {
      fail(new AssertionError("a thread of the fuzzer has stopped", e));
    }
  }

  FuzzCoverageCounts coverage() {
    return coverage;
  }

  List<AssertionError> failures() {
    return List.copyOf(failures);
  }

  private void run(long seed, DuckDbDatabase database) {
    try (TemporaryFolder scratch = TemporaryFolder.in(TEMPORARY)) {
      switch (kind) {
        case SINGLE_LAYOUTS -> LayoutFuzzScenario.run(seed, scratch.folder(), database, coverage);
        case ORDERED_TABLES -> OrderedTableFuzzScenario.run(seed, scratch.folder(), coverage);
        case SECOND_LAYOUTS, STORED_JOINS ->
            SecondLayoutFuzzScenario.run(
                seed, kind == ScenarioKind.STORED_JOINS, scratch.folder(), database, coverage);
      }
    } catch (Exception | AssertionError | StackOverflowError e) {
      Throwable root = e;
      while (root.getCause() != null) {
        root = root.getCause();
      }
      AssertionError failure =
          new AssertionError(
              "`%s %d` repeats this: %s".formatted(kind.script, seed, e.getMessage()), root);
      fail(failure);
    }
  }

  private void fail(AssertionError failure) {
    failures.add(failure);
    failure.printStackTrace(System.out);
  }
}
