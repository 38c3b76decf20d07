package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a table with random constraints, writes that often break them, and queries that may rely on
 * them. PostgreSQL checks a key row by row, so an UPDATE sets one column of a key, to a constant.
 */
public final class KeyStatementGenerator {
  /** Each turns a small number into a value. In most, equal values may differ in their bytes. */
  private static final List<String> TYPES =
      List.of(
          "(%s)::bigint",
          "('depot ' || %s)::text",
          "(DATE '2024-01-01' + %s)::date",
          "(%s * 0.50)::numeric(6, 2)",
          "(%s * INTERVAL '12 hours')::interval",
          "(%s / 4.0)::float8",
          "(%s)::text::char(3)",
          "(ARRAY[%s, 1])::int[]");

  private static final List<String> KEYS =
      List.of("(a)", "(a, b)", "(b, a)", "(b)", "(b, c)", "(a, b, c)");

  private final RecordedChoices choices;
  private final String type;
  private final int values;

  /** What ON CONFLICT may name. Some have been dropped, or could not be added. */
  private final List<String> targets = new ArrayList<>();

  private int names;

  public KeyStatementGenerator(RecordedChoices choices) {
    this.choices = choices;
    type = choices.among(TYPES);
    values = choices.among(List.of(4, 12, 40));
  }

  public String table() {
    List<String> constraints = new ArrayList<>(choices.several(0, 2, this::constraint));
    constraints.add(key(choices.oneOf("PRIMARY KEY", "PRIMARY KEY", "UNIQUE")));
    return "CREATE TABLE keyed (a int, b %s, c int DEFAULT 1, v int, %s)"
        .formatted(type.substring(type.lastIndexOf("::") + 2), String.join(", ", constraints));
  }

  public String layout() {
    return choices.oneOf(
        "",
        "",
        "PARTITIONED BY HASH (a)",
        "PARTITIONED BY HASH (a) SORTED BY (a, c)",
        "PARTITIONED BY RANGE (a)",
        "PARTITIONED BY HASH (v) SORTED BY (a DESC)",
        "PARTITIONED BY HASH (a) SUBPARTITIONED BY (c)",
        "UNPARTITIONED",
        "REPLICATED");
  }

  private String key(String kind) {
    targets.add(choices.among(KEYS));
    return kind + " " + targets.getLast();
  }

  private String constraint() {
    return choices.percent(35)
        ? "CHECK (%s)".formatted(choices.oneOf("v <> 3", "a + c < 60", "b IS NOT NULL OR c > 1"))
        : key(choices.oneOf("UNIQUE", "UNIQUE", "UNIQUE NULLS NOT DISTINCT"));
  }

  public String change() {
    return switch (choices.between(0, 15)) {
      case 0 -> "ALTER TABLE keyed ADD CONSTRAINT rule%d %s".formatted(++names, constraint());
      case 1 ->
          choices.percent(50)
              ? index()
              : "ALTER TABLE keyed DROP CONSTRAINT IF EXISTS rule" + names;
      case 2 -> "DELETE FROM keyed WHERE " + condition();
      case 3, 4, 5 ->
          "UPDATE keyed SET %s WHERE %s"
              .formatted(
                  choices.oneOf(
                      "a = " + number(),
                      "b = " + type.formatted(number()),
                      "c = " + number(),
                      "v = v + 1"),
                  condition());
      case 6 ->
          "MERGE INTO keyed USING (%s) n(a, b, c, v) ON keyed.v = n.v WHEN NOT MATCHED THEN INSERT VALUES (n.a, n.b, n.c, n.v)"
              .formatted(rows());
      case 7, 8, 9 -> "INSERT INTO keyed " + rows();
      default -> "INSERT INTO keyed %s ON CONFLICT %s".formatted(rows(), action());
    };
  }

  private String index() {
    targets.add(
        choices.oneOf(
            "(a) WHERE c > 2", "((c % 7), b)", "(c, a)", "(coalesce(a, 0), b) WHERE c IS NULL"));
    return "CREATE UNIQUE INDEX ON keyed " + targets.getLast();
  }

  private String action() {
    String target = choices.among(targets);
    return choices.oneOf(
        "DO NOTHING",
        "DO NOTHING",
        target + " DO NOTHING",
        target + " DO UPDATE SET v = excluded.v",
        target + " DO UPDATE SET v = keyed.v + excluded.c WHERE keyed.v < excluded.v");
  }

  private String rows() {
    if (choices.percent(10)) {
      // Each row shares a key with the one before it, and another with the one after it.
      return "SELECT (i + 1) / 2, %s, i %% 3, i FROM generate_series(%d, 1, -1) i"
          .formatted(type.formatted("(i / 2)"), choices.between(2, 30));
    }
    return choices.percent(20)
        ? "SELECT a + %s, b, v, c FROM keyed WHERE %s ORDER BY 1, 2, 3, 4 LIMIT 8"
            .formatted(number(), condition())
        : "VALUES "
            + String.join(
                ", ",
                choices.several(
                    1,
                    5,
                    () ->
                        "(%s, %s, %s, %s)"
                            .formatted(number(), type.formatted(number()), number(), number())));
  }

  private String number() {
    return choices.percent(6) ? "NULL::int" : Integer.toString(choices.between(0, values));
  }

  private String condition() {
    return "%s %s %d"
        .formatted(
            choices.oneOf("a", "c", "v"), choices.oneOf("=", "<", ">"), choices.between(0, values));
  }

  public String query() {
    String columns = choices.among(KEYS).replaceAll("[()]", "");
    return choices
        .oneOf(
            "SELECT DISTINCT %s FROM keyed",
            "SELECT DISTINCT %s, v FROM keyed",
            "SELECT %1$s, count(*), count(c), sum(v), min(c) FILTER (WHERE v > 2) FROM keyed GROUP BY %1$s",
            "SELECT %1$s, v FROM keyed GROUP BY %1$s",
            "SELECT x.v, y.v FROM keyed x JOIN keyed y USING (%s)",
            "SELECT x.v FROM keyed x LEFT JOIN keyed y USING (%s)",
            "SELECT x.v FROM keyed x LEFT JOIN keyed y ON x.a IS NOT DISTINCT FROM y.a AND x.b IS NOT DISTINCT FROM y.b",
            "SELECT DISTINCT y.a, y.b FROM keyed x LEFT JOIN keyed y ON x.c = y.a AND x.b = y.b",
            "SELECT v, count(*) OVER (PARTITION BY %s) FROM keyed",
            "SELECT v FROM keyed WHERE (%1$s) IN (SELECT %1$s FROM keyed WHERE v > 2)")
        .formatted(columns);
  }
}
