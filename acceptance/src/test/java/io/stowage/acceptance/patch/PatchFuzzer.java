package io.stowage.acceptance.patch;

import com.google.common.base.Splitter;
import com.google.common.base.Verify;
import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.catalog.job.JobMetrics;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs random chains of jobs for some nights of random changes, and compares each output with its
 * query's answer.
 */
public final class PatchFuzzer {
  private static final int NIGHTS = 8;
  private static final int JOBS = 6;
  private static final List<String> TABLES = List.of("a", "b", "c");
  private static final LocalDate FIRST_DAY = LocalDate.of(2024, 1, 1);

  final AtomicLong cases = new AtomicLong();

  /** The cases that kept some rows and computed others. */
  final AtomicLong patches = new AtomicLong();

  final AtomicLong naiveRuns = new AtomicLong();

  final Queue<String> failures = new ConcurrentLinkedQueue<>();

  /** The arguments are the first seed, and the numbers of seeds and of threads. */
  public static void main(String[] arguments) {
    var fuzzer = new PatchFuzzer();
    fuzzer.run(
        Long.parseLong(arguments[0]),
        Integer.parseInt(arguments[1]),
        Integer.parseInt(arguments[2]));
    fuzzer.failures.stream().limit(5).forEach(System.out::println);
    System.out.printf(
        "%s cases, %s patches, %s compared with a naive run, %d failures%n",
        fuzzer.cases, fuzzer.patches, fuzzer.naiveRuns, fuzzer.failures.size());
    System.exit(fuzzer.failures.isEmpty() ? 0 : 1);
  }

  void run(long first, int seeds, int threads) {
    AtomicLong next = new AtomicLong(first);
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(
            () -> {
              for (long seed = next.getAndIncrement();
                  seed < first + seeds;
                  seed = next.getAndIncrement()) {
                runSeed(seed);
              }
            });
      }
    }
  }

  private void runSeed(long seed) {
    List<String> script = new ArrayList<>();
    try (var cluster = new InProcessCluster(3)) {
      new Scenario(cluster, new SeededRandom(seed), script).run();
    } catch (RuntimeException | AssertionError e) {
      failures.add("%s;%n-- seed %d: %s".formatted(String.join(";\n", script), seed, e));
    }
  }

  private final class Scenario {
    private final InProcessCluster cluster;
    private final SeededRandom random;
    private final List<String> script;

    Scenario(InProcessCluster cluster, SeededRandom random, List<String> script) {
      this.cluster = cluster;
      this.random = random;
      this.script = script;
    }

    void run() {
      cluster.set("incremental", "always");
      cluster.set("transformations", random.oneOf("on", "always"));
      TABLES.forEach(this::create);
      List<String> sources = new ArrayList<>(TABLES);
      Map<String, String> layouts = new LinkedHashMap<>();
      Map<String, String> queries = new LinkedHashMap<>();
      for (int job = 0; job < JOBS; job++) {
        int depth = random.oneOf(0, 1, 1, 2, 2, 3);
        layouts.put(
            "o" + job,
            random.oneOf(
                "",
                "",
                "",
                "PARTITIONED BY HASH (k) SORTED BY (k, ts)",
                "PARTITIONED BY HASH (k) SUBPARTITIONED BY (d > DATE '2024-01-09')",
                "REPLICATED"));
        queries.put("o" + job, new RecurringQueryGenerator(random, sources).query(depth));
        if (depth < 2 && job < 2) {
          sources.add("o" + job);
        }
      }
      int from = 2;
      int to = 14;
      for (int night = 0; night <= NIGHTS; night++) {
        for (Map.Entry<String, String> job : queries.entrySet()) {
          check(
              job.getKey(),
              layouts.getOrDefault(job.getKey(), ""),
              job.getValue().replace(":from", date(from)).replace(":to", date(to)));
          cases.addAndGet(night == 0 ? 0 : 1);
        }
        from += random.oneOf(0, 0, 0, 1, 1, -1);
        to += random.oneOf(0, 0, 0, 1, 2, -1);
        for (int changes = random.between(0, 3); changes > 0; changes--) {
          change(random.among(TABLES));
        }
        if (random.percent(20)) {
          execute(
              random
                  .oneOf(
                      "DELETE FROM %s WHERE v = 2",
                      "ALTER TABLE %s COMPACT", "ALTER TABLE %s COMPACT MINOR")
                  .formatted("o" + random.between(0, JOBS - 1)));
        }
      }
    }

    private void create(String table) {
      String layout =
          random.percent(table.equals("c") ? 40 : 90)
              ? "PARTITIONED BY HASH (k) "
                  + random.oneOf(
                      "",
                      "SORTED BY (k)",
                      "SORTED BY (k, ts)",
                      "PARTITIONS 5",
                      "SUBPARTITIONED BY (date_trunc('week', ts))")
              : random.oneOf(
                  "REPLICATED",
                  "UNPARTITIONED",
                  "PARTITIONED BY HASH (g)",
                  "PARTITIONED BY RANGE (d)",
                  "PARTITIONED BY RANGE (k) SORTED BY (k)");
      execute(
          "CREATE TABLE %s (k %s, d DATE, ts TIMESTAMP, g BIGINT, v BIGINT) %s"
              .formatted(table, random.oneOf("BIGINT", "BIGINT", "INTEGER"), layout));
      execute("INSERT INTO %s %s".formatted(table, rows(random.between(20, 50))));
    }

    private void change(String table) {
      String some =
          random.oneOf(
              "k = " + number(20),
              "v = %s AND g = %s".formatted(number(5), number(5)),
              "k IS NULL",
              "d = " + date(random.between(0, 20)));
      execute(
          switch (random.between(0, 19)) {
            case 0, 1, 2 -> "DELETE FROM %s WHERE %s".formatted(table, some);
            case 3, 4, 5, 6, 7 ->
                "UPDATE %s SET %s WHERE %s"
                    .formatted(
                        table,
                        random.oneOf(
                            "k = " + number(20),
                            "v = " + number(5),
                            "d = d + 3",
                            "ts = ts - INTERVAL '2 days'",
                            "d = NULL, ts = NULL"),
                        some);
            case 8, 9 ->
                "MERGE INTO %s t USING (%s) s (k, d, ts, g, v) ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = s.v WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.d, s.ts, s.g, s.v)"
                    .formatted(table, rows(1));
            case 10, 11 -> "ALTER TABLE %s COMPACT MINOR".formatted(table);
            case 12 ->
                random
                    .oneOf(
                        "TRUNCATE %s",
                        "ALTER TABLE %s COMPACT", "ALTER TABLE %s SET PARTITIONED BY HASH (k)")
                    .formatted(table);
            default -> "INSERT INTO %s %s".formatted(table, rows(random.between(1, 4)));
          });
    }

    private void check(String table, String layout, String query) {
      QueryAnswer.Rows tag =
          execute("CREATE OR REPLACE TABLE %s %s AS %s".formatted(table, layout, query));
      JobMetrics job = cluster.lastJob();
      patches.addAndGet(job.reusedRows() > 0 && job.counters().scannedRows() > 0 ? 1 : 0);
      if (job.counters().scannedRows() > 0
          && (job.replans() > 0 || cluster.table(table).wasPatched())) {
        requireWithinNaivePlan(job, layout, query);
      }
      QueryAnswer.Rows wanted = answer(query);
      QueryAnswer.Rows stored = answer("SELECT * FROM " + table);
      Verify.verify(
          wanted.agreesWith(stored, false),
          "wanted %s, but got %s",
          wanted.sorted(),
          stored.sorted());
      Verify.verify(
          tag.rows().equals(List.of("SELECT " + wanted.rows().size())), "the tag is %s", tag);
      for (List<Integer> key : cluster.table(table).uniqueKeys()) {
        long distinct =
            stored.rows().stream()
                .map(row -> key.stream().map(Splitter.on('|').splitToList(row)::get).toList())
                .distinct()
                .count();
        Verify.verify(distinct == stored.rows().size(), "%s is not unique", key);
      }
    }

    /** For a patch, or a job that may have given one up. No fault excuses its repeated bytes. */
    private void requireWithinNaivePlan(JobMetrics job, String layout, String query) {
      cluster.set("planner", "naive");
      execute("CREATE OR REPLACE TABLE twin %s AS %s".formatted(layout, query));
      cluster.set("planner", "aware");
      long naive = cluster.lastJob().counters().shuffledBytes();
      long moved = job.counters().shuffledBytes() + job.retryBytes();
      Verify.verify(
          moved <= job.naiveBytes() && job.naiveBytes() <= naive,
          "it shuffled %s bytes and was allowed %s, but the naive plan shuffled %s",
          moved,
          job.naiveBytes(),
          naive);
      naiveRuns.incrementAndGet();
    }

    private QueryAnswer.Rows execute(String sql) {
      script.add(sql);
      return answer(sql);
    }

    private QueryAnswer.Rows answer(String sql) {
      InProcessCluster.StatementResult result = cluster.run(sql);
      Verify.verify(
          result.answer() instanceof QueryAnswer.Rows && result.fallback().isEmpty(),
          "%s gave %s",
          sql,
          result);
      return (QueryAnswer.Rows) result.answer();
    }

    private String rows(int count) {
      return Stream.generate(
              () ->
                  "(%s, %s, %s + INTERVAL '%d hours', %s, %s)"
                      .formatted(
                          number(20),
                          anyDate(),
                          anyDate(),
                          random.oneOf(0, 0, 9, 23),
                          number(5),
                          number(5)))
          .limit(count)
          .collect(Collectors.joining(", ", "VALUES ", ""));
    }

    private String number(int most) {
      return random.percent(7) ? "NULL::integer" : Integer.toString(random.between(0, most));
    }

    private String anyDate() {
      return random.percent(5) ? "NULL::date" : date(random.between(0, 20));
    }

    private static String date(int day) {
      return "DATE '%s'".formatted(FIRST_DAY.plusDays(day));
    }
  }
}
