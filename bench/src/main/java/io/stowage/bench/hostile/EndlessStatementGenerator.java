package io.stowage.bench.hostile;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.time.Duration;
import java.util.List;

/** Statements that would run for hours, most of them within one row or one batch. */
final class EndlessStatementGenerator {
  private static final String FEW = " FROM generate_series(1, 200000) g(i)";

  /** {@code $t} is a table that they may write. */
  static final List<String> ALL =
      List.of(
          "SELECT count(*)"
              + FEW
              + " WHERE repeat('a', 2000000 + i) LIKE '%' || repeat('a_', 4000) || 'b%'",
          "SELECT sum(strpos(repeat('a', 2000000 + i), repeat('a', 900000) || 'ba'))" + FEW,
          "SELECT sum(length(translate(repeat('b', 2000000 + i), repeat('a', 2000000), 'c')))"
              + FEW,
          "SELECT sum(length(btrim(repeat('b', 2000000 + i), repeat('a', 2000000) || 'b')))" + FEW,
          "SELECT count(*)"
              + FEW
              + " WHERE repeat('a', 2000000 + i) ~ '^((a{997})*|(a{991})*|(a?){1000}(a*){1000})b'",
          "SELECT sum(length(regexp_replace(repeat('a', 2000000 + i), 'a*b|a', '', 'g')))" + FEW,
          "SELECT count(*) FROM generate_series(1, 3000000) a(i), generate_series(1, 1000000) b(j) WHERE i + j < 0",
          "SELECT count(*)"
              + FEW
              + " WHERE i IN (SELECT i FROM generate_series(1, 999999) a(i), generate_series(1, 99999) b(j) WHERE i * 7 + j = 0)",
          "SELECT count(*) FROM generate_series(1, 1000000000000000) g(i) WHERE i % 7 = 9",
          "CREATE OR REPLACE TABLE $t PARTITIONED BY HASH (i) PARTITIONS 1000000 AS SELECT i FROM generate_series(1, 10000000) g(i)",
          "CREATE OR REPLACE TABLE $t PARTITIONED BY HASH (i) PARTITIONS 40000 AS SELECT i FROM generate_series(1, 10000000) g(i)",
          "CREATE OR REPLACE TABLE $t UNPARTITIONED PARTITIONS 1000000 AS SELECT i FROM generate_series(1, 10000000) g(i)",
          "CREATE OR REPLACE TABLE $t PARTITIONED BY RANGE (i) PARTITIONS 1000000 AS SELECT i FROM generate_series(1, 10000000) g(i)",
          "SELECT "
              + HostileFuzzEpisode.list(
                  300,
                  ", ",
                  n ->
                      "'%s' ~ '^((a{997})*|(a{991})*|(a?){%d}(a*){900})b'"
                          .formatted("a".repeat(4000), 500 + n)));

  private EndlessStatementGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    attack
        .client()
        .abandon(
            attack.oneOf(ALL).replace("$t", attack.table()),
            AllowedErrors.LIMIT,
            Duration.ofMillis(attack.size(100, 3000)));
  }
}
