package io.stowage.acceptance.commands;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Draws the jobs of files that run for several dates. {@code #} stands for their schema, {@code @}
 * for their folder, and {@code ?} for the date. All tables have the columns {@code day} and {@code
 * k}.
 *
 * @param isTame whether to avoid most of what cannot be mended, since that ends a story
 */
record DatedNightStatements(Random random, boolean isTame) {
  /** What a correction looks for in a statement. */
  static final String CORRECTABLE = "count(*) + ";

  /** They keep rows of every date. Only the last has no subpartitions. */
  static final List<String> KEPT = List.of("#.a", "#.b", "#.c", "#.plain");

  /** Others deliver {@code #.source}, and the night may clean or adjust it. */
  List<String> preparation() {
    return random.nextBoolean()
        ? List.of()
        : List.of(
            pick(
                "ALTER TABLE #.source DROP SUBPARTITION ('2000-01-01')",
                "DELETE FROM #.source WHERE day = '2000-01-01'",
                "INSERT INTO #.source VALUES (?, 7)",
                "UPDATE #.source SET k = k + 1 WHERE day = ?"));
  }

  /** Some jobs that give a table the rows of one date. */
  List<String> load(String table, List<String> inputs) {
    List<String> jobs = new ArrayList<>();
    String query = query(inputs);
    if (random.nextInt(3) == 0) {
      query = query(List.of(stage("work" + table.substring(2), query, jobs)));
    }
    String insert = "INSERT INTO %s %s".formatted(table, query);
    String delete = "DELETE FROM %s WHERE day = ?".formatted(table);
    String drop = "ALTER TABLE %s DROP SUBPARTITION (?)".formatted(table);
    int kind =
        table.equals(KEPT.getLast()) ? random.nextInt(3) : random.nextInt(isTame ? 3 : 0, 14);
    jobs.addAll(
        jobs.size() - (int) jobs.stream().filter(DatedNightStatements::tidiesUp).count(),
        switch (kind) {
          case 0 -> List.of(insert);
          case 1 -> List.of(delete, insert);
          case 2 -> List.of("BEGIN; %s; %s; COMMIT".formatted(delete, insert));
          case 3, 4 -> List.of(drop, insert);
          case 5 -> List.of("BEGIN; %s; %s; COMMIT".formatted(drop, insert));
          default ->
              List.of("ALTER TABLE %s REPLACE SUBPARTITION (?) AS %s".formatted(table, query));
        });
    return jobs;
  }

  /** A job whose output only the last date keeps, or that takes away the rows of earlier dates. */
  String ending(List<String> inputs) {
    return pick(
        "CREATE OR REPLACE TABLE #.latest AS " + query(inputs),
        "CREATE OR REPLACE TABLE #.latest AS " + query(inputs),
        "BEGIN; CREATE OR REPLACE TABLE #.latest (day date, k int); INSERT INTO #.latest %s; COMMIT"
            .formatted(query(inputs)),
        "DELETE FROM %s WHERE day < ? - 1".formatted(pick(KEPT)));
  }

  private static boolean tidiesUp(String job) {
    return job.startsWith("DROP TABLE") || job.endsWith("_tidy");
  }

  /** Adds the jobs that hand on the rows of a query, and returns what has those rows. */
  private String stage(String name, String query, List<String> jobs) {
    String work = "#." + name;
    switch (random.nextInt(0, 7)) {
      case 1 -> jobs.add("CREATE OR REPLACE TABLE %s AS %s".formatted(work, query));
      case 0 -> jobs.add("CREATE OR REPLACE VIEW %s AS %s".formatted(work, query));
      case 2 ->
          jobs.addAll(
              List.of("CREATE TABLE %s AS %s".formatted(work, query), "DROP TABLE " + work));
      case 3 ->
          jobs.addAll(
              List.of(
                  "CREATE TABLE IF NOT EXISTS %s (day date, k int)".formatted(work),
                  "TRUNCATE " + work,
                  "INSERT INTO %s %s".formatted(work, query)));
      case 4 -> {
        jobs.addAll(
            List.of(
                "INSERT INTO %s_tidy %s".formatted(work, query),
                "TRUNCATE %s_tidy".formatted(work)));
        return work + "_tidy";
      }
      case 5 -> {
        jobs.add("COPY (%s) TO '@/#/%s.parquet'".formatted(query, name));
        return "read_parquet('@/#/%s.parquet')".formatted(name);
      }
      default -> {
        jobs.add("COPY (%s) TO '@/#/%s/${DAY}.parquet'".formatted(query, name));
        return "read_parquet('@/#/%s/%s.parquet')".formatted(name, pick("*", "${DAY}", "${DAY}"));
      }
    }
    return work;
  }

  /** One row, which is a digest of its inputs. */
  private String query(List<String> inputs) {
    return "SELECT ? AS day, (1 + (coalesce(sum(k), 0) + %s%d) %% 100003)::int AS k FROM (%s UNION ALL %s) u"
        .formatted(CORRECTABLE, random.nextInt(1000), rowsOf(pick(inputs)), rowsOf(pick(inputs)));
  }

  private String rowsOf(String input) {
    boolean hasDates = KEPT.contains(input) || input.equals("#.source");
    return "SELECT k FROM "
        + input
        + (hasDates
            ? pick(
                isTame && random.nextInt(4) > 0 ? " WHERE day < ?" : "",
                " WHERE day = ?",
                " WHERE day = ?",
                " WHERE day <= ?",
                " WHERE day <= ?",
                " WHERE day = ? - 1")
            : "");
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
