package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Makes joins on intervals, on OR and on the nearest row, sums across joins, and windows that can
 * be split. Its two tables have enough rows for a join to search them, which those of the other
 * generators have not.
 */
public final class JoinStatementGenerator {
  /** Each turns a small number, or NULL, into a value of some type, and keeps the order. */
  private static final List<String> TYPES =
      List.of(
          "(%s)::int",
          "(%s)::int",
          "(%s) * 0.25",
          "((%s) - 9)::float8 / 4",
          "'postcode ' || lpad((%s)::text, 3, '0')",
          "DATE '2024-01-01' + (%s)::int",
          "(%s) * INTERVAL '12 hours'",
          "TIMESTAMPTZ '2024-03-30 12:00+00' + (%s) * INTERVAL '1 hour'");

  private final RecordedChoices choices;
  private final String type;

  /** A query, and one with the same rows that PostgreSQL understands. */
  public record Query(String ours, String theirs) {
    static Query of(String sql) {
      return new Query(sql, sql);
    }
  }

  public JoinStatementGenerator(RecordedChoices choices) {
    this.choices = choices;
    this.type = choices.among(TYPES);
  }

  /** The rows of the table l or r. Some intervals are empty, some are open, and a few are long. */
  public String rows() {
    String low = number(60, 11);
    String length = "CASE WHEN i %% 37 = 0 THEN 60 ELSE %s - 1 END".formatted(number(5, 13));
    return "SELECT i::int AS id, (%s)::int AS k, (%s)::int AS n, %s AS t, %s AS low, %s AS high, (%s * 0.5)::numeric(6, 2) AS w FROM generate_series(1, %d) g(i)"
        .formatted(
            number(choices.between(1, 3), 17),
            number(90, 7),
            type.formatted(number(65, 19)),
            type.formatted(low + " + 1"),
            type.formatted(low + " + 1 + " + length),
            number(9, 5),
            choices.among(List.of(1, 60, 150, 300)));
  }

  private String number(int values, int nullOneIn) {
    return "CASE WHEN i %% %d > 0 THEN i * %d %% 1009 %% %d END"
        .formatted(nullOneIn, choices.between(1, 999), values);
  }

  public String layout() {
    return choices.oneOf(
        "PARTITIONED BY HASH (id)",
        "PARTITIONED BY HASH (k) SORTED BY (k, low)",
        "PARTITIONED BY HASH (k) SORTED BY (k, t DESC)",
        "UNPARTITIONED PARTITIONS 1",
        "REPLICATED");
  }

  public Query query() {
    return switch (choices.between(0, 11)) {
      case 10, 11 -> Query.of(windows());
      case 0, 1 -> asof();
      case 2, 3 -> Query.of(nearest());
      case 4 -> Query.of(sums());
      case 5 ->
          Query.of(
              "SELECT id FROM %s WHERE %s (SELECT FROM %s WHERE %s)"
                  .formatted(
                      source("l"),
                      choices.oneOf("EXISTS", "NOT EXISTS"),
                      source("r"),
                      condition()));
      default -> join();
    };
  }

  /** PostgreSQL has no FULL join without keys. */
  private Query join() {
    String left = source("l");
    String right = source("r");
    String on = condition();
    UnaryOperator<String> ofKind =
        kind ->
            "SELECT l.id, r.id, r.low FROM %s %s JOIN %s ON %s".formatted(left, kind, right, on);
    return choices.percent(80)
        ? Query.of(ofKind.apply(choices.oneOf("INNER", "INNER", "LEFT", "RIGHT")))
        : new Query(
            ofKind.apply("FULL"),
            ofKind.apply("LEFT") + " UNION ALL " + ofKind.apply("RIGHT") + " WHERE l.id IS NULL");
  }

  private String source(String table) {
    return choices
        .oneOf(
            "%1$s %1$s",
            "%1$s %1$s",
            "(SELECT * FROM %1$s WHERE id %% 3 > 0) %1$s",
            "(SELECT * FROM %1$s ORDER BY id LIMIT 200) %1$s",
            "(SELECT DISTINCT * FROM %1$s) %1$s")
        .formatted(table);
  }

  private String condition() {
    String searched =
        choices.percent(40) ? String.join(" OR ", choices.several(2, 3, this::branch)) : interval();
    return "%s AND (%s) AND %s"
        .formatted(key(), searched, choices.oneOf("true", "true", "l.n <> r.n", "l.id > 9"));
  }

  private String branch() {
    return choices.percent(15)
        ? interval()
        : choices.oneOf(
            "l.t = r.low",
            "l.n = r.id",
            "l.high IS NOT DISTINCT FROM r.high",
            "l.id = r.n AND l.k <= r.k",
            "l.id / 2 = r.id");
  }

  private String interval() {
    return choices
        .oneOf(
            "r.low %s l.t AND l.t %s r.high",
            "l.low %s r.t AND r.t %s l.high",
            "r.low %s l.high AND l.low %s r.high",
            "(r.low IS NULL OR r.low %s l.t) AND (l.t %s r.high OR r.high IS NULL)",
            "l.low %s r.t AND (l.high IS NULL OR r.t %s l.high)",
            "r.n - 2 %s l.n AND l.n %s r.n + 1",
            "r.n %s l.n::text::int AND l.n::text::int %s r.n + 2",
            "l.t %s r.low")
        .formatted(choices.oneOf("<", "<="), choices.oneOf("<", "<="));
  }

  private String key() {
    return choices.oneOf("true", "true", "l.k = r.k", "l.k IS NOT DISTINCT FROM r.k");
  }

  /** Any of the nearest rows may be taken, so it returns only what they have in common. */
  private Query asof() {
    String comparison = choices.oneOf("<", "<=", ">", ">=");
    String on =
        "%s AND r.low %s l.t AND %s"
            .formatted(key(), comparison, choices.oneOf("true", "r.n > 20", "l.n > 20"));
    String select = "SELECT l.id, r.low FROM " + source("l");
    String kind = choices.oneOf("", "LEFT");
    return new Query(
        "%s ASOF %s JOIN r ON %s".formatted(select, kind, on),
        "%s %s JOIN LATERAL (SELECT * FROM r WHERE %s ORDER BY low %s LIMIT 1) r ON true"
            .formatted(select, kind, on, comparison.startsWith("<") ? "DESC" : ""));
  }

  private String nearest() {
    String rows =
        "FROM r WHERE %s AND r.low %s l.t AND %s"
            .formatted(
                key(),
                choices.oneOf("<", "<=", "<=", ">", ">="),
                choices.oneOf(
                    "true", "true", "r.low > l.low", "r.low <= l.high", "r.n <> l.n", "l.n > 20"));
    String first =
        "SELECT r.id %s ORDER BY r.low %s, r.n %s, r.id LIMIT"
            .formatted(
                rows,
                choices.oneOf("DESC", "DESC", "ASC", "DESC NULLS LAST"),
                choices.oneOf("ASC", "DESC NULLS LAST"));
    return choices.oneOf(
        "SELECT id, (%s 1) FROM l".formatted(first),
        "SELECT id, (SELECT %s(r.low) %s) FROM l"
            .formatted(choices.oneOf("max", "max", "min"), rows),
        "SELECT l.id, x.id FROM l %s JOIN LATERAL (%s %d) x ON true"
            .formatted(choices.oneOf("", "LEFT"), first, choices.between(1, 3)));
  }

  /** Ties of the order are broken, or else the functions treat them alike. */
  private String windows() {
    boolean total = choices.percent(50);
    Supplier<String> call =
        () ->
            total && choices.percent(50)
                ? choices.oneOf(
                    "row_number() OVER o",
                    "ntile(%d) OVER o".formatted(choices.between(1, 70)),
                    "sum(w) OVER (o ROWS UNBOUNDED PRECEDING)")
                : choices.oneOf(
                    "rank() OVER o",
                    "dense_rank() OVER o",
                    "percent_rank() OVER o",
                    "cume_dist() OVER o",
                    "sum(n) FILTER (WHERE w > 3) OVER o",
                    "avg(w) OVER o",
                    "min(high) OVER o",
                    "max(n) OVER (o ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
                    "count(*) OVER (PARTITION BY k)");
    return "SELECT id, %s FROM %s WINDOW o AS (%s ORDER BY %s %s%s)"
        .formatted(
            String.join(", ", choices.several(1, 3, call)),
            source("l"),
            choices.oneOf("", "PARTITION BY k"),
            choices.oneOf(
                "t",
                "t",
                "w - 2",
                "n - 40",
                "CASE WHEN k = 0 THEN w * 1.00 WHEN n < 9 THEN 'NaN' ELSE w END"),
            choices.oneOf("ASC", "DESC", "NULLS FIRST"),
            total ? ", id" : "");
  }

  private String sums() {
    if (choices.percent(25)) {
      Supplier<String> total =
          () ->
              "(SELECT %s FROM r WHERE %s)"
                  .formatted(
                      choices.oneOf(
                          "count(*)", "avg(w)", "min(low)", "sum(w * n) FILTER (WHERE k = 0)"),
                      choices.oneOf("true", "n > 40", "n < 0", "k = 1 AND low < high"));
      return "SELECT " + String.join(", ", choices.several(2, 4, total));
    }
    Supplier<String> call =
        () ->
            choices.oneOf(
                    "sum(l.w * r.w)",
                    "sum(r.n * l.w * r.w)",
                    "sum(l.n + r.n)",
                    "avg(l.w)",
                    "sum(r.n)",
                    "count(r.low)",
                    "count(*)",
                    "sum(CASE WHEN l.n > 30 THEN r.w END)",
                    "sum(CASE WHEN l.t < r.t THEN l.n WHEN r.n > 50 THEN r.n ELSE 1 END)")
                + choices.oneOf("", "", " FILTER (WHERE l.n < r.n)", " FILTER (WHERE r.n > 30)");
    return "SELECT %s FROM l %s JOIN r ON %s GROUP BY %s"
        .formatted(
            String.join(", ", choices.several(1, 3, call)),
            choices.oneOf("", "", "LEFT"),
            choices.oneOf("l.k = r.k", "l.n = r.n"),
            choices.oneOf("()", "l.k", "r.id", "l.k, r.k"));
  }
}
