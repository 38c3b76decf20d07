package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes queries that collect rows which have one order under every plan of PostgreSQL's. Their
 * values include the whole rows of outer joins, and times from a view that was made in another
 * zone.
 */
public final class OrderedRowsGenerator {
  private final RecordedChoices choices;

  public OrderedRowsGenerator(RecordedChoices choices) {
    this.choices = choices;
  }

  /** What the queries read. */
  public List<String> definitions() {
    String rows =
        IntStream.range(0, 4)
            .mapToObj(id -> "(%d, %s)".formatted(id, array()))
            .collect(Collectors.joining(", "));
    return List.of(
        "CREATE TABLE lists AS SELECT * FROM (VALUES %s) v (id, items)".formatted(rows),
        zone(),
        "CREATE VIEW midnight AS SELECT '2025-03-30'::timestamptz AS at",
        "CREATE FUNCTION hours_on(n int) RETURNS timestamptz LANGUAGE sql AS $$ SELECT '2025-03-30'::timestamptz + n * interval '5 hours' $$",
        zone());
  }

  private String zone() {
    return "SET TIME ZONE '%s'"
        .formatted(choices.oneOf("UTC", "Europe/Berlin", "America/New_York", "Asia/Kolkata"));
  }

  public String query() {
    String from = " FROM (%s) s (x)".formatted(rows(choices.between(0, 3)));
    return switch (choices.between(0, 5)) {
      case 0 -> "SELECT ARRAY(SELECT %s%s)::text".formatted(value(), from);
      case 1 ->
          "SELECT x, row_number() OVER (), lag(x) OVER (), (%s OVER (%s))::text%s"
              .formatted(call(), choices.oneOf("", "ROWS 2 PRECEDING"), from);
      case 2 ->
          "SELECT id, (SELECT %s%s WHERE x <> o.id)::text FROM lists o".formatted(call(), from);
      default ->
          "SELECT "
              + String.join(", ", choices.several(1, 3, () -> "(%s)::text".formatted(call())))
              + from;
    };
  }

  private String call() {
    return choices
            .oneOf(
                "array_agg(%s)",
                "string_agg((%s)::text, '-')",
                "jsonb_agg(%s)",
                "jsonb_object_agg(coalesce(x %% 3, 9), %s)")
            .formatted(value())
        + (choices.percent(20) ? " FILTER (WHERE x <> %d)".formatted(number()) : "");
  }

  private String value() {
    return choices.oneOf(
        "x",
        "x",
        "x % 3",
        "-x",
        "md5(x::text)",
        "hours_on(x)",
        "(SELECT (at + x * interval '1 hour')::date FROM midnight)",
        "(SELECT to_jsonb(b) FROM lists a LEFT JOIN lists b ON b.id = a.id + 2 WHERE a.id = x % 4)");
  }

  /** A query of one integer column. */
  private String rows(int depth) {
    if (depth == 0) {
      return source();
    }
    String input = rows(depth - 1);
    return switch (choices.between(0, 6)) {
      case 0 -> "(%s) UNION ALL (%s)".formatted(input, rows(depth - 1));
      case 1 -> "SELECT x FROM (%s) s (x) WHERE x <> %d".formatted(input, number());
      case 2 -> "SELECT %s FROM (%s) s (x)".formatted(function(), input);
      case 3 -> "SELECT y FROM (%s) s (x), %s y".formatted(input, function());
      case 4 ->
          "SELECT y FROM (%s) s (x) LEFT JOIN %s y ON %s"
              .formatted(input, function(), choices.oneOf("true", "y > 3"));
      case 5 -> "WITH w (x) AS (%s) SELECT x FROM w UNION ALL SELECT 9 - x FROM w".formatted(input);
      default -> "WITH w (x) AS (%s) SELECT (x * 7) %% 10 FROM w".formatted(input);
    };
  }

  private String function() {
    return choices.oneOf(
        "unnest(ARRAY[x, %d, x - 1])".formatted(number()),
        "generate_series(x, 5, -2)",
        "generate_series(7, x)");
  }

  private String source() {
    return switch (choices.between(0, 5)) {
      case 0 ->
          "VALUES " + String.join(", ", choices.several(1, 4, () -> "(%d)".formatted(number())));
      case 1 ->
          "SELECT %s generate_series(%d, %d, %s)"
              .formatted(
                  choices.oneOf("", "* FROM"), number(), number(), choices.oneOf("1", "-1", "-3"));
      case 2 -> "SELECT %s unnest(%s)".formatted(choices.oneOf("", "* FROM"), array());
      case 3 ->
          "SELECT y FROM (SELECT * FROM lists ORDER BY id %s) l, unnest(items) y"
              .formatted(choices.oneOf("ASC", "DESC"));
      case 4 -> "SELECT unnest(items) FROM lists WHERE id = " + choices.between(0, 3);
      default ->
          "WITH RECURSIVE r (n) AS (VALUES (%d), (%d) %s SELECT n - 3 FROM r WHERE n > 3) SELECT n FROM r"
              .formatted(number(), number(), choices.oneOf("UNION", "UNION ALL"));
    };
  }

  private String array() {
    return "ARRAY[%s]::int[]"
        .formatted(
            String.join(
                ", ",
                choices.several(
                    0, 4, () -> choices.percent(10) ? "NULL" : Integer.toString(number()))));
  }

  private int number() {
    return choices.between(0, 9);
  }
}
