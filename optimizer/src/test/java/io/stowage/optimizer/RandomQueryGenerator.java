package io.stowage.optimizer;

import java.util.List;
import java.util.Random;

/**
 * Small random jobs over the fixture's tables: joins, aggregates, windows and unions, in any
 * nesting.
 */
final class RandomQueryGenerator {
  /** Each gives two integer columns and a number. */
  private static final List<String> SOURCES =
      List.of(
          "id AS a, customer AS b, weight AS v FROM shipments",
          "shipment AS a, vehicle AS b, km AS v FROM legs",
          "shipment AS a, depot AS b, code AS v FROM scans",
          "shipment AS a, id AS b, amount AS v FROM invoices",
          "origin AS a, destination AS b, price AS v FROM lanes",
          "origin AS a, destination AS b, price AS v FROM returns",
          "id AS a, id AS b, 1 AS v FROM depots",
          "code AS a, code AS b, 2 AS v FROM codes",
          "a, b, v FROM imports");

  private static final List<String> SOURCES_WITH_LAYOUTS =
      List.of(
          "barcode AS a, id AS b, weight AS v FROM parcels",
          "shipment AS a, depot AS b, weight * 2 AS v FROM parcels",
          "shipment AS a, id AS b, 1 AS v FROM views",
          "id AS a, account AS b, 1 AS v FROM views",
          "id AS a, customer AS b, weight AS v FROM shipments",
          "id AS a, id AS b, 1 AS v FROM depots");

  private final List<String> sources;
  private final Random random;

  RandomQueryGenerator(long seed) {
    this(SOURCES, seed);
  }

  private RandomQueryGenerator(List<String> sources, long seed) {
    this.sources = sources;
    this.random = new Random(seed);
  }

  static RandomQueryGenerator overSecondLayouts(long seed) {
    return new RandomQueryGenerator(SOURCES_WITH_LAYOUTS, seed);
  }

  /** A job with so many operators that move rows in the naive plan. */
  String next(int operators) {
    String query = relation(operators);
    return pick(
        query,
        query,
        query + " ORDER BY a",
        query + " ORDER BY b, a LIMIT 10",
        "CREATE TABLE t AS " + query,
        "CREATE TABLE t PARTITIONED BY HASH (b) SORTED BY (b) AS " + query);
  }

  private String relation(int operators) {
    if (operators == 0) {
      String source = "SELECT " + sources.get(random.nextInt(sources.size()));
      return random.nextInt(6) == 0
          ? "SELECT * FROM (%s) t WHERE %s = 7".formatted(source, column())
          : source;
    }
    int left = random.nextInt(operators);
    return switch (random.nextInt(8)) {
      case 0 ->
          "SELECT a, b, sum(v) AS v FROM (%s) t GROUP BY a, b".formatted(relation(operators - 1));
      case 1 ->
          "SELECT a, max(b) AS b, count(*) AS v FROM (%s) t GROUP BY a"
              .formatted(relation(operators - 1));
      case 2 ->
          "SELECT a, b, row_number() OVER (PARTITION BY %s ORDER BY %s) AS v FROM (%s) t"
              .formatted(pick("a", "b", "b, a"), pick("b", "v"), relation(operators - 1));
      case 3 ->
          "SELECT * FROM (%s UNION ALL %s) t"
              .formatted(relation(left), relation(operators - 1 - left));
      default ->
          "SELECT %s AS a, %s AS b, x.v + y.v AS v FROM (%s) x %s JOIN (%s) y ON %s"
              .formatted(
                  pick("x.a", "y.a"),
                  pick("x.b", "y.b", "y.a"),
                  relation(left),
                  pick("", "", "", "", "LEFT", "FULL"),
                  relation(operators - 1 - left),
                  pick(
                      "x.a = y.a",
                      "x.a = y.a",
                      "x.b = y.a",
                      "x.a = y.b",
                      "x.a = y.a AND x.b = y.b",
                      "x.a IS NOT DISTINCT FROM y.a"));
    };
  }

  private String column() {
    return pick("a", "b");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
