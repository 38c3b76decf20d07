package io.stowage.acceptance.sqlfuzz;

import com.google.common.base.Throwables;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.bench.reference.DuckDbDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs the scenarios of consecutive seeds side by side. {@code scripts/fuzz-sql} starts it. */
public final class SqlFuzzer {
  private final Path postgresPrograms;
  private final SqlFuzzResults results;

  SqlFuzzer(Path postgresPrograms, SqlFuzzResults results) {
    this.postgresPrograms = postgresPrograms;
    this.results = results;
  }

  /** The arguments are the first seed, and the numbers of queries, threads and examples. */
  public static void main(String[] arguments) throws IOException, SQLException {
    long start = System.nanoTime();
    SqlFuzzResults results = new SqlFuzzResults(Integer.parseInt(arguments[3]));
    new SqlFuzzer(
            PostgresServer.programs()
                .orElseThrow(() -> new IOException(PostgresServer.HOW_TO_INSTALL)),
            results)
        .run(
            Long.parseLong(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]));
    System.out.printf(
        "%s%n%s, in %d s%n",
        results,
        results.passed() ? "PASSED" : "FAILED",
        Duration.ofNanos(System.nanoTime() - start).toSeconds());
    System.exit(results.passed() ? 0 : 1);
  }

  void run(long firstSeed, int queries, int threads) throws IOException, SQLException {
    AtomicLong next = new AtomicLong(firstSeed);
    long end = firstSeed + Math.ceilDiv(queries, SqlFuzzScenario.QUERIES);
    try (PostgresServer server = new PostgresServer(postgresPrograms);
        DuckDbDatabase arbiter =
            new DuckDbDatabase(Path.of(System.getProperty("java.io.tmpdir")), 1);
        ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads)
          .forEach(_ -> pool.execute(() -> work(next, end, server, arbiter)));
    }
  }

  private void work(AtomicLong next, long end, PostgresServer server, DuckDbDatabase arbiter) {
    for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
      try (SqlFuzzScenario scenario = new SqlFuzzScenario(seed, server, arbiter)) {
        scenario.run(results);
      } catch (Throwable e) {
        results.report(
            "-- `scripts/fuzz-sql %d` stopped: %s"
                .formatted(seed, Throwables.getStackTraceAsString(e)),
            ComparisonVerdict.INTERNAL_ERROR);
      }
    }
  }
}
