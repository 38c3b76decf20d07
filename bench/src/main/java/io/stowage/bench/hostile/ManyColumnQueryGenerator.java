package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Rows that are wide because they have hundreds of columns, aggregates or window functions. */
final class ManyColumnQueryGenerator {
  private static final int MOST_COLUMNS = 1500;
  private static final int FEWEST_ROWS = 5000;
  private static final int QUERIES_PER_TABLE = 2;

  private ManyColumnQueryGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    int columns =
        attack.size(100, Math.clamp(attack.bytes() / Long.BYTES / FEWEST_ROWS, 100, MOST_COLUMNS));
    int rows = Math.max(FEWEST_ROWS, attack.bytes() / Long.BYTES / columns);
    String value =
        attack.oneOf(
            List.of(
                "i + $n",
                "CAST(i * $n % 1000 AS TEXT)",
                "nullif(i, i + $n / 100)",
                "$n",
                "i * 0.5 + $n"));
    String layout =
        attack.oneOf(List.of("", "PARTITIONED BY HASH (k) PARTITIONS 100 SORTED BY (k)"));
    String table = attack.table();
    String create =
        "CREATE OR REPLACE TABLE %s %s AS SELECT i AS k, %s FROM generate_series(1, %d) g(i)"
            .formatted(table, layout, each(columns, value + " AS c$n"), rows);
    if (attack.client().run(create, AllowedErrors.NONE).isEmpty()) {
      return;
    }
    List<String> queries =
        List.of(
            "SELECT DISTINCT %s FROM $t".formatted(each(columns, "c$n")),
            "SELECT * FROM $t ORDER BY c1 DESC, k",
            "SELECT k / 2 AS k, %s FROM $t GROUP BY k / 2"
                .formatted(each(columns, "max(c$n) AS c$n")),
            "SELECT k, %s FROM $t GROUP BY k".formatted(each(columns, "stddev(k + $n) AS c$n")),
            "SELECT b.* FROM $t a LEFT JOIN $t b ON a.k = b.k + 4000",
            "SELECT b.* FROM (SELECT * FROM $t WHERE k < 3) b, generate_series(1, 5000) g(i)",
            "SELECT %s FROM $t"
                .formatted(each(columns / 4, "max(c1) OVER (ORDER BY k ROWS $n PRECEDING) AS c$n")),
            "SELECT %s FROM $t".formatted(each(columns, "lag(c$n, $n) OVER (ORDER BY k) AS c$n")));
    for (int i = 0; i < QUERIES_PER_TABLE; i++) {
      var _ =
          attack
              .client()
              .run(
                  "CREATE OR REPLACE TABLE %s_out AS %s"
                      .formatted(table, attack.oneOf(queries).replace("$t", table)),
                  AllowedErrors.LIMIT);
    }
    attack
        .client()
        .copyOut("COPY (SELECT * FROM %s) TO STDOUT".formatted(table), AllowedErrors.NONE);
  }

  private static String each(int count, String template) {
    return list(count, ", ", n -> template.replace("$n", Integer.toString(n)));
  }
}
