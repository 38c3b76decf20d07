package io.stowage.bench.hostile;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/**
 * Tables of wide, widening and skewed text, put through every operator.
 *
 * <p>Each text {@code u} starts with a number and has a length, and the column {@code d} holds both
 * as one BIGINT that sorts and compares as the text does. So a query has a narrow twin, with {@code
 * d} for {@code u}, which must give the same answer.
 */
final class WideTextQueryGenerator {
  /** A query keeps up to three values in a row, and a worker of 300 MB allows rows of 4 MB. */
  private static final int ALWAYS_ALLOWED = 1_300_000;

  private static final int WIDEST = 4_000_000;
  private static final int QUERIES_PER_TABLE = 4;
  private static final String DIGEST = "CAST(left(x, 8) AS BIGINT) * 16777216 + length(x)";

  private static final List<String> LAYOUTS =
      List.of(
          "",
          "UNPARTITIONED PARTITIONS 1 SORTED BY (k)",
          "PARTITIONED BY HASH (k) PARTITIONS 50 SORTED BY (k)",
          "PARTITIONED BY HASH (u)",
          "PARTITIONED BY RANGE (u) PARTITIONS 8 SORTED BY (u)",
          "UNPARTITIONED PARTITIONS 100 SORTED BY (k)");

  /** Each gives a column {@code x}, from the table {@code $t} and its column {@code $v}. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT DISTINCT $v AS x FROM $t",
          "SELECT $v AS x FROM $t GROUP BY $v, k % 2 HAVING count(*) > 0",
          "SELECT max($v) AS x FROM $t GROUP BY k % 1009",
          "SELECT min($v) AS x FROM $t GROUP BY k",
          "SELECT $v AS x FROM $t ORDER BY $v DESC LIMIT 100000000 OFFSET 3",
          "SELECT $v AS x FROM $t ORDER BY k DESC LIMIT 150",
          "SELECT $v AS x FROM $t UNION SELECT $v FROM $t",
          "SELECT $v AS x FROM $t EXCEPT SELECT $v FROM $t WHERE k % 3 = 0",
          "SELECT b.$v AS x FROM $t a JOIN $t b ON a.$v = b.$v",
          "SELECT greatest(a.$v, b.$v) AS x FROM $t a FULL JOIN $t b ON a.k = b.k + 7",
          "SELECT a.$v AS x FROM $t a JOIN $t b ON a.k = b.k AND a.$v <= b.$v",
          "SELECT $v AS x FROM $t WHERE $v NOT IN (SELECT $v FROM $t WHERE k % 2 = 0)",
          "SELECT max(x) AS x FROM (SELECT $v AS x FROM $t ORDER BY d % 16777216 DESC, k LIMIT 1) a, generate_series(1, 300) g(i) GROUP BY i",
          "SELECT lag($v, 5000) OVER (ORDER BY k) AS x FROM $t",
          "SELECT lead($v, 4500, $v) OVER (ORDER BY k) AS x FROM $t",
          "SELECT max($v) OVER (ORDER BY k ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING) AS x FROM $t",
          "SELECT last_value($v) OVER (PARTITION BY k % 3 ORDER BY k ROWS BETWEEN CURRENT ROW AND 3 FOLLOWING) AS x FROM $t",
          "SELECT x FROM (SELECT $v AS x, row_number() OVER (PARTITION BY k % 97 ORDER BY k DESC) AS r FROM $t) a WHERE r <= 3",
          "SELECT $v AS x FROM $t GROUP BY ROLLUP ($v, k % 2)");

  private WideTextQueryGenerator() {}

  static void run(HostileFuzzEpisode attack) {
    int width = attack.size(100, attack.random().nextInt(5) == 0 ? WIDEST : ALWAYS_ALLOWED);
    AllowedErrors allowedErrors = width > ALWAYS_ALLOWED ? AllowedErrors.LIMIT : AllowedErrors.NONE;
    String create =
        "CREATE OR REPLACE TABLE %s %s AS %s"
            .formatted(attack.table(), attack.oneOf(LAYOUTS), rows(attack, width));
    if (attack.client().run(create, allowedErrors).isEmpty()) {
      return;
    }
    for (int i = 0; i < QUERIES_PER_TABLE; i++) {
      String query = attack.oneOf(QUERIES).replace("$t", attack.table());
      String totals = "SELECT count(*), sum(%s) FROM (%s) q";
      attack
          .client()
          .run(totals.formatted("x", query.replace("$v", "d")), AllowedErrors.NONE)
          .ifPresent(
              twin ->
                  attack
                      .client()
                      .expect(
                          totals.formatted(DIGEST, query.replace("$v", "u")), allowedErrors, twin));
    }
    attack
        .client()
        .copyOut(
            "COPY (SELECT k, u FROM %s ORDER BY k) TO STDOUT (FORMAT csv)"
                .formatted(attack.table()),
            allowedErrors);
  }

  /**
   * The query for a table's rows. They are all wide, or the wide ones come after, before or among
   * many narrow ones.
   */
  private static String rows(HostileFuzzEpisode attack, int width) {
    int wide = Math.clamp(attack.bytes() / width, 1, 500_000);
    int narrow = attack.oneOf(List.of(0, 20_000, 70_000));
    int count = wide + narrow;
    String isWide =
        attack.oneOf(
            List.of(
                "k > " + narrow,
                "k <= " + wide,
                "k %% %d = 0".formatted(Math.ceilDiv(count, wide))));
    String id = attack.oneOf(List.of("k", count + " - k", "k * 7919 % 1000003"));
    return """
        SELECT k, lpad(CAST(id AS TEXT), 8, '0') || rpad('', CAST(n - 8 AS INTEGER), md5(CAST(k AS TEXT))) AS u, id * 16777216 + n AS d \
        FROM (SELECT k, %s AS id, CASE WHEN %s THEN %d - k %% 7 ELSE 8 END AS n \
        FROM (SELECT CAST(i AS BIGINT) AS k FROM generate_series(1, %d) g(i)) a) b"""
        .formatted(id, isWide, width, count);
  }
}
