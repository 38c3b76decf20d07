package io.stowage.acceptance.commands;

import java.util.List;
import java.util.Random;

/**
 * Draws the jobs of a night that is to be mended. {@code #} stands for the start of its schemas'
 * names, and {@code @} for its folder. Other users write negative keys, which no query passes on
 * and no UPDATE or DELETE touches. Many of the jobs are invalid.
 */
record MendedNightStatements(Random random) {
  static final List<String> SCHEMAS = List.of("#1", "#2");
  static final List<String> TABLES = List.of("t0", "t1", "t2");

  /** What a correction looks for in a statement. */
  static final String CORRECTABLE = "count(*) + ";

  String searchPath() {
    return "SET search_path = " + pick("#1", "#2, #1", "#1, #2");
  }

  String job() {
    return random.nextInt(6) == 0
        ? "BEGIN; %s; %s; COMMIT".formatted(statement(), statement())
        : random.nextInt(25) == 0
            ? "COPY (%s) TO '@/#.parquet' (OVERWRITE)".formatted(query())
            : statement();
  }

  private String statement() {
    String table = table();
    return switch (random.nextInt(24)) {
      case 0, 1, 2 -> "CREATE TABLE %s AS %s".formatted(table, query());
      case 3, 4, 5 -> "CREATE OR REPLACE TABLE %s AS %s".formatted(table, query());
      case 6 ->
          "CREATE TABLE IF NOT EXISTS %s %s".formatted(table, pick("(k int)", "AS " + query()));
      case 7 -> "SELECT k INTO %s FROM %s WHERE k > 0".formatted(table, input());
      case 8, 9, 10, 11 -> "INSERT INTO %s (k) %s".formatted(table, query());
      case 12 ->
          pick(
                  "UPDATE %s SET k = k + 7 WHERE k > 0",
                  "DELETE FROM %s WHERE k %% 2 = 1",
                  "MERGE INTO %s t USING #1.source s ON t.k = s.k WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k)")
              .formatted(table);
      case 13, 14 -> pick("TRUNCATE ", "DELETE FROM ") + table;
      case 15 -> "DROP TABLE " + pick("", "IF EXISTS ") + table + pick("", " CASCADE");
      case 16 ->
          "ALTER TABLE %s %s"
              .formatted(table, pick("RENAME TO " + pick(TABLES), "SET SCHEMA " + pick(SCHEMAS)));
      case 17 -> "CREATE %s v AS %s".formatted(pick("VIEW", "OR REPLACE VIEW"), query());
      case 18 ->
          "CREATE MATERIALIZED VIEW %s m AS %s".formatted(pick("", "IF NOT EXISTS"), query());
      case 19 -> pick("REFRESH MATERIALIZED VIEW m", "DROP VIEW v");
      case 20 -> "CREATE OR REPLACE TABLE %s CLONE #1.source".formatted(table);
      case 21 ->
          "ALTER TABLE #1.days REPLACE SUBPARTITION (%1$d) AS SELECT k, %1$d FROM (%2$s) q"
              .formatted(random.nextInt(2), query());
      case 22 ->
          pick(
              "ALTER TABLE %s ADD COLUMN n int".formatted(table),
              "CREATE UNIQUE INDEX i ON %s (n)".formatted(table),
              "DROP INDEX i");
      default ->
          pick(
                  "COMMENT ON TABLE %s IS 'x'",
                  "ALTER TABLE %s SET REPLICATED", "SELECT count(*) FROM %s")
              .formatted(table);
    };
  }

  /** A digest of two inputs, so that tables stay small. */
  private String query() {
    return "SELECT (1 + (coalesce(sum(k), 0) + %s%d) %% 1009)::int AS k FROM (SELECT k FROM %s UNION ALL SELECT k FROM %s) u WHERE k > 0"
        .formatted(CORRECTABLE, random.nextInt(1000), input(), input());
  }

  private String input() {
    return random.nextBoolean()
        ? pick(table(), table(), table(), "v", "m")
        : pick(
            "#1.source",
            "#1.source",
            "#1.stage",
            "#1.late",
            "#1.days",
            "read_csv('@/in.csv')",
            "read_parquet('@/#.parquet')");
  }

  private String table() {
    return (random.nextInt(3) == 0 ? pick(SCHEMAS) + "." : "") + pick(TABLES);
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
