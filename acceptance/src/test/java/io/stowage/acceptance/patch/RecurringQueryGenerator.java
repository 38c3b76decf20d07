package io.stowage.acceptance.patch;

import io.stowage.acceptance.fuzz.generate.SeededRandom;
import java.util.List;

/**
 * Makes random queries that all have the columns of {@link #COLUMNS}, so that each can read any
 * other. Most steps keep the key and the day apart, and some mix them in ways that a patch must
 * notice.
 */
final class RecurringQueryGenerator {
  static final String COLUMNS = "k, d, ts, g, v";

  private final SeededRandom random;
  private final List<String> sources;
  private int names;

  RecurringQueryGenerator(SeededRandom random, List<String> sources) {
    this.random = random;
    this.sources = sources;
  }

  /** It has {@code :from} and {@code :to} for a night's dates. */
  String query(int depth) {
    if (depth == 0) {
      return "SELECT %s FROM %s%s"
          .formatted(
              random.percent(30) ? "k, %s AS d, ts, g, v".formatted(day()) : COLUMNS,
              random.among(sources),
              bounds());
    }
    String one = "(%s)".formatted(query(depth - 1));
    return switch (random.between(0, 11)) {
      case 0, 1, 2 -> aggregate(one);
      case 3, 4 -> "SELECT k, d, ts, g, %s AS v FROM %s x".formatted(window(), one);
      case 5, 6, 7, 8 -> combination(one, "(%s)".formatted(query(random.between(0, depth - 1))));
      case 9 -> {
        String name = "w" + names++;
        yield "WITH %s AS %s %s"
            .formatted(name, one, combination(name, "(%s)".formatted(aggregate(name))));
      }
      default ->
          random
              .oneOf(
                  "SELECT * FROM %s x WHERE v > 2 OR g IS NULL",
                  "SELECT * FROM %s x WHERE d >= :from",
                  "SELECT * FROM %s x WHERE d < :to OR v = 1",
                  "SELECT DISTINCT * FROM %s x",
                  "SELECT g AS k, d, ts, k AS g, v FROM %s x",
                  "SELECT coalesce(k, 1) AS k, d + 1 AS d, ts, g, v FROM %s x",
                  "SELECT k, d, ts, g, :to - d AS v FROM %s x",
                  "SELECT k, d, ts, g, unnest(ARRAY[v, g]) AS v FROM %s x",
                  "SELECT k, " + day() + " AS d, ts, g, v FROM %s x",
                  "SELECT * FROM (SELECT * FROM %s x ORDER BY 5, 4, 3, 2, 1 LIMIT 20) x")
              .formatted(one);
    };
  }

  private String day() {
    return random.oneOf("ts::date", "ts::date", "date_trunc('week', ts)::date");
  }

  private String bounds() {
    return random.oneOf(
        "",
        "",
        "",
        " WHERE d >= :from AND d < :to",
        " WHERE ts > :from AND ts <= :to",
        " WHERE d BETWEEN :from AND :to AND v <> 3",
        " WHERE :from < d",
        " WHERE ts::date < :to");
  }

  private String aggregate(String input) {
    return random
            .oneOf(
                "SELECT k, max(d) AS d, min(ts) AS ts, count(DISTINCT g) AS g, sum(v)::bigint AS v FROM %s x GROUP BY k",
                "SELECT k, d, min(ts) AS ts, max(g) AS g, count(*) AS v FROM %s x GROUP BY "
                    + random.oneOf(
                        "k, d", "k, d", "ROLLUP (k, d)", "k, ROLLUP (d)", "d, ROLLUP (k)"),
                "SELECT min(k) AS k, d, max(ts) AS ts, g, count(*) AS v FROM %s x GROUP BY d, g")
            .formatted(input)
        + random.oneOf("", "", " HAVING count(*) < 4");
  }

  private String window() {
    return random
        .oneOf("rank() OVER (%s ORDER BY ts)", "count(v) OVER (%s)", "max(v) OVER (%s ORDER BY d)")
        .formatted(
            random.oneOf(
                "PARTITION BY k",
                "PARTITION BY k",
                "PARTITION BY d",
                "PARTITION BY k, d",
                "PARTITION BY g",
                ""));
  }

  private String combination(String left, String right) {
    String on =
        random.oneOf(
            "x.k = y.k",
            "x.k = y.k",
            "x.k = y.k AND x.d = y.d",
            "x.k = y.k AND x.v < y.v",
            "x.k IS NOT DISTINCT FROM y.k",
            "x.d = y.d AND x.g = y.g",
            "x.g = y.k AND x.v = y.v");
    String joined =
        "SELECT %s.k, %s.d, x.ts, y.g, x.v + coalesce(y.v, 7) AS v FROM %%s x %s JOIN %%s y ON %s"
            .formatted(
                random.oneOf("x", "x", "y"),
                random.oneOf("x", "x", "y"),
                random.oneOf("", "", "LEFT", "LEFT", "RIGHT", "FULL"),
                on);
    return random
        .oneOf(
            joined,
            joined,
            joined,
            "SELECT * FROM %s x WHERE "
                + random.oneOf("", "NOT ")
                + "EXISTS (SELECT FROM %s y WHERE "
                + on
                + ")",
            "SELECT * FROM %s x WHERE k "
                + random.oneOf("", "NOT ")
                + "IN (SELECT k FROM %s y WHERE v = 1)",
            "SELECT k, d, ts, g, (SELECT count(*) FROM %2$s y WHERE "
                + random.oneOf(on, "y.v > 1")
                + ") AS v FROM %1$s x",
            "SELECT * FROM %s x "
                + random.oneOf("UNION ALL", "UNION", "EXCEPT", "INTERSECT", "EXCEPT ALL")
                + " SELECT * FROM %s y")
        .formatted(left, right);
  }
}
