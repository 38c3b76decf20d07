package io.stowage.bench.scoreboard;

import com.fasterxml.jackson.databind.JsonNode;
import io.stowage.bench.runner.NamedFigures;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A line of the scoreboard: fixed benchmark commands, and the figures that their reports give.
 * Changing a command makes its line incomparable with those in journal/scoreboard.md.
 */
record ScoreboardLine(
    String name, List<BenchmarkInvocation> commands, Function<List<JsonNode>, NamedFigures> row) {
  private static final String ALL_CORES =
      " --workers=8 --worker-cores=4 --worker-memory=6g --layout-budget=0 --concurrency=16";
  private static final String SHARED_CORES =
      " --workers=48 --workers-per-core=2 --worker-memory=800m --every=20 --pause=10";
  private static final String BESIDE_DUCKDB =
      " --contestants=aware,duckdb,duckdb_tables --rounds=1";
  private static final String LARGE_JOBS =
      "night --scale=30 --jobs=40 --warmup=240 --workers=3 --worker-cores=10 --layout-budget=0 --concurrency=4";
  private static final String ONE_CORE_EACH =
      "night --scale=0.5 --jobs=80 --warmup=120 --worker-cores=1 --worker-memory=600m --layout-budget=0 --own-network";

  static final List<ScoreboardLine> ALL =
      List.of(
          of(
              "night-1",
              ScoreboardRows::besideDuckDb,
              "night --scale=1 --jobs=400 --warmup=400" + ALL_CORES + BESIDE_DUCKDB),
          of(
              "night-10",
              ScoreboardRows::night,
              "night --scale=10 --jobs=80 --warmup=80" + ALL_CORES),
          of(
              "large-jobs",
              ScoreboardRows::largeJobs,
              LARGE_JOBS + " --worker-memory=12g",
              LARGE_JOBS + " --worker-memory=1g"),
          of(
              "tpcds",
              ScoreboardRows::tpcds,
              "tpcds --scale=2 --jobs=103 --warmup=309" + ALL_CORES + BESIDE_DUCKDB),
          of(
              "capped-links",
              ScoreboardRows::cappedLinks,
              "night --scale=4 --jobs=120 --warmup=40 --workers=16 --worker-cores=1 --worker-memory=2g --link-mbit=12 --concurrency=32"),
          of(
              "many-workers",
              ScoreboardRows::manyAgainstFew,
              ONE_CORE_EACH + " --workers=8",
              ONE_CORE_EACH + " --workers=128"),
          of(
              "small-beside-large",
              ScoreboardRows::asReported,
              "small-beside-large --scale=1 --jobs=100 --workers=4 --worker-memory=2g"),
          of(
              "late-fault",
              ScoreboardRows::asReported,
              "late-fault --scale=1 --workers=4 --worker-memory=2g"),
          of(
              "catalog-nights",
              ScoreboardRows::asReported,
              "catalog-nights --workers=600 --tables=20000 --tables-of-days=3 --days=1095 --nights=3 --jobs=9000"),
          of(
              "uneven-fleet",
              ScoreboardRows::asReported,
              "uneven-fleet --scale=1 --seconds=60 --warmup-seconds=240" + SHARED_CORES),
          of(
              "stand-in-fleet",
              ScoreboardRows::asReported,
              "stand-in-fleet --workers=1000 --slow=30 --slowdown=4 --row-nanos=200 --round-trip-ms=2"),
          of(
              "long-job",
              ScoreboardRows::asReported,
              "long-job --scale=3 --seconds=600 --repeats=1 --faults=kills,pauses,restarts"
                  + SHARED_CORES));

  private static ScoreboardLine of(
      String name, Function<List<JsonNode>, NamedFigures> row, String... commands) {
    return new ScoreboardLine(
        name, Stream.of(commands).map(BenchmarkInvocation::parse).toList(), row);
  }

  boolean has(String option) {
    return commands.stream().anyMatch(command -> command.has(option));
  }
}
