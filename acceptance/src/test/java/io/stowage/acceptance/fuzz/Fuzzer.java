package io.stowage.acceptance.fuzz;

import io.stowage.bench.reference.DuckDb;
import io.stowage.bench.reference.Scratch;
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
public final class Fuzzer {
  private static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  private final Tally tally = new Tally();
  private final Queue<AssertionError> failures = new ConcurrentLinkedQueue<>();
  private final int mostFailures;

  /** The fuzzer starts no more seeds once {@code mostFailures} of them have failed. */
  Fuzzer(int mostFailures) {
    this.mostFailures = mostFailures;
  }

  /**
   * The arguments are the first seed, the number of jobs, of threads, and of failures to stop at.
   */
  public static void main(String[] arguments) {
    long start = System.nanoTime();
    Fuzzer fuzzer = new Fuzzer(Integer.parseInt(arguments[3]));
    fuzzer.run(
        Long.parseLong(arguments[0]),
        Integer.parseInt(arguments[1]),
        Integer.parseInt(arguments[2]));
    System.out.printf(
        "%s%n%d seeds failed, in %d s%n",
        fuzzer.tally,
        fuzzer.failures.size(),
        Duration.ofNanos(System.nanoTime() - start).toSeconds());
    System.exit(fuzzer.failures.isEmpty() ? 0 : 1);
  }

  void run(long firstSeed, int jobs, int threads) {
    AtomicLong next = new AtomicLong(firstSeed);
    long end = firstSeed + Math.ceilDiv(jobs, Scenario.JOBS);
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads).forEach(_ -> pool.execute(() -> work(next, end)));
    }
  }

  /** Starting DuckDB costs as much as several jobs, so each thread keeps one. */
  private void work(AtomicLong next, long end) {
    try (DuckDb database = new DuckDb(TEMPORARY, 1)) {
      for (long seed = next.getAndIncrement();
          seed < end && failures.size() < mostFailures;
          seed = next.getAndIncrement()) {
        run(seed, database);
      }
    } catch (Throwable e) {
      fail(new AssertionError("a thread of the fuzzer has stopped", e));
    }
  }

  Tally tally() {
    return tally;
  }

  List<AssertionError> failures() {
    return List.copyOf(failures);
  }

  private void run(long seed, DuckDb database) {
    try (Scratch scratch = Scratch.in(TEMPORARY)) {
      Scenario.run(seed, scratch.folder(), database, tally);
    } catch (Exception | AssertionError | StackOverflowError e) {
      Throwable root = e;
      while (root.getCause() != null) {
        root = root.getCause();
      }
      AssertionError failure =
          new AssertionError(
              "`scripts/fuzz %d` repeats this: %s".formatted(seed, e.getMessage()), root);
      fail(failure);
    }
  }

  private void fail(AssertionError failure) {
    failures.add(failure);
    failure.printStackTrace(System.out);
  }
}
