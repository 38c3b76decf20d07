package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Statements that are long, deep or repetitive, or have huge constants, parameters or layouts. */
final class HugeStatementGenerator {
  private static final String SERIES = " FROM generate_series(1, 10000) g(i)";

  private HugeStatementGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    int deep = attack.size(20, 20_000);
    int many = attack.size(1000, attack.random().nextBoolean() ? 100_000 : 700_000);
    int some = attack.size(20, 2000);
    String text = "x".repeat(attack.size(10_000, 12_000_000));
    List<Supplier<String>> statements =
        List.of(
            () -> "SELECT " + "(".repeat(deep) + "i" + " + 1)".repeat(deep) + SERIES,
            () -> "SELECT sum(i" + " + i".repeat(deep) + ")" + SERIES,
            () ->
                "SELECT count(*) FROM "
                    + "(SELECT i + 1 AS i FROM ".repeat(some)
                    + "generate_series(1, 9) g(i)"
                    + ") a".repeat(some),
            () ->
                "SELECT count(*)"
                    + SERIES
                    + " WHERE i IN ("
                    + list(many, ", ", n -> Integer.toString(3 * n))
                    + ")",
            () ->
                "SELECT count(*)"
                    + SERIES
                    + " WHERE "
                    + list(deep, " OR ", n -> "i %% %d = %d".formatted(n + 9, n)),
            () ->
                "SELECT max(CASE "
                    + list(deep, " ", n -> "WHEN i * 2 = %d THEN 'v%1$d'".formatted(n))
                    + " END)"
                    + SERIES,
            () ->
                "SELECT count(DISTINCT b) FROM (VALUES "
                    + list(many, ", ", n -> "(%d, 'v%1$d')".formatted(n))
                    + ") v(a, b)",
            () ->
                "SELECT count(*) FROM ("
                    + list(some, " UNION ALL ", n -> "SELECT i + " + n + SERIES)
                    + ") a",
            () ->
                "SELECT count(*)"
                    + SERIES
                    + list(
                        some / 10,
                        "",
                        n -> " JOIN generate_series(1, 9999) g%d(i) USING (i)".formatted(n)),
            () ->
                "WITH t0 AS (SELECT i"
                    + SERIES
                    + "), "
                    + list(
                        some / 20,
                        ", ",
                        n ->
                            "t%d AS (SELECT i + i %% 2 - i %% 3 AS i FROM t%d)".formatted(n, n - 1))
                    + " SELECT max(i) FROM t"
                    + some / 20,
            () ->
                "SELECT count(*)"
                    + SERIES
                    + " GROUP BY CUBE ("
                    + list(12, ", ", n -> "i / " + (900 + n))
                    + ") LIMIT 1",
            () ->
                "SELECT "
                    + list(10 * some, ", ", n -> "i + " + n)
                    + " FROM generate_series(1, 10) g(i)",
            () ->
                "SELECT max(length(CAST(i AS TEXT) || '"
                    + text
                    + "')) FROM generate_series(1, 20) g(i)",
            () -> "SELECT '" + text + "'",
            () ->
                "SELECT "
                    + list(some, " + ", n -> "strpos(v, CAST(i + %d AS TEXT))".formatted(n))
                    + " FROM (SELECT '"
                    + text
                    + "' AS v) c, generate_series(1, 3) g(i)",
            () ->
                "EXPLAIN SELECT "
                    + list(some, ", ", n -> "v || (i + %d)".formatted(n))
                    + " FROM (SELECT '"
                    + text
                    + "' AS v, i FROM generate_series(1, 3) g(i)) c",
            () -> "SELECT " + list(some, ", ", _ -> "v") + " FROM (SELECT '" + text + "' AS v) c",
            () -> "SELECT " + text.substring(0, many / 100).replace('x', '9') + " + i" + SERIES);
    String sql = attack.oneOf(statements).get();
    attack.client().abandon(sql, AllowedErrors.ERROR, Duration.ofMillis(attack.size(10, 1000)));
    var _ = attack.client().run(sql, AllowedErrors.ERROR);
  }

  static void parameters(HostileFuzzEpisode attack) {
    int count = attack.size(1, 10);
    String value = "x".repeat(attack.size(10_000, 12_000_000 / count));
    attack
        .client()
        .bind(
            "SELECT max(length(CAST(i AS TEXT)"
                + " || ?".repeat(count)
                + ")) FROM generate_series(1, 20) g(i)",
            Collections.nCopies(count, value));
  }

  /** Up to a million partitions, of which some thousands get a row, and so a file. */
  static void partitions(HostileFuzzEpisode attack) {
    String layout =
        attack.oneOf(
            List.of("PARTITIONED BY HASH (i)", "PARTITIONED BY RANGE (i)", "UNPARTITIONED"));
    int rows = attack.size(10, attack.bytes() >> 15);
    String create =
        "CREATE OR REPLACE TABLE %s %s PARTITIONS %d AS SELECT i FROM generate_series(1, %d) g(i)"
            .formatted(attack.table(), layout, attack.size(1000, 1_000_000), rows);
    if (attack.client().run(create, AllowedErrors.NONE).isPresent()) {
      attack
          .client()
          .expect(
              "SELECT count(*) FROM %s a JOIN %1$s b USING (i)".formatted(attack.table()),
              AllowedErrors.NONE,
              Integer.toString(rows));
      for (String next :
          List.of(
              "INSERT INTO $t SELECT 7",
              "ALTER TABLE $t SPLIT PARTITION 0",
              "SELECT count(*) FROM $t JOIN generate_series(1, 3000000) g(i) USING (i)",
              "SELECT count(*) FROM $t a JOIN $t b ON a.i = b.i + 1",
              "SELECT i, count(*) FROM $t GROUP BY i ORDER BY i",
              "SELECT sum(row_count) FROM system.partitions")) {
        var _ = attack.client().run(next.replace("$t", attack.table()), AllowedErrors.ERROR);
      }
    }
  }
}
