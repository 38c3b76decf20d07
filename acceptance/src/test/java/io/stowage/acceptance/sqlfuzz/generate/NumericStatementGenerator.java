package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates statements that compute with the NUMERICs of a table {@code n}. None leaves a choice
 * among equal numbers, such as 1.5 and 1.50, so every digit of every result is fixed.
 */
public record NumericStatementGenerator(RecordedChoices choices) {
  private static final int ROWS = 12;
  private static final List<String> COLUMNS = List.of("p", "q", "a", "w");
  private static final List<String> USUAL =
      List.of("0", "1", "1.0", "1.5", "1.50", "-1.500", "2", "2.00", "0.005", "-2.5", "10000");

  /** A table, with a layout for Stowage in place of the {@code %s}, and its rows. */
  public List<String> table() {
    String rows =
        IntStream.range(0, ROWS)
            .mapToObj(
                k ->
                    Stream.of(
                            String.valueOf(k),
                            String.valueOf(choices.between(0, 3)),
                            stored(true, 25),
                            stored(false, 6),
                            stored(false, 9),
                            stored(false, 27),
                            stored(false, 17),
                            stored(false, 9))
                        .collect(Collectors.joining(", ", "(", ")")))
            .collect(Collectors.joining(", "));
    return List.of(
        "CREATE TABLE n (k integer, g integer, p numeric, q numeric, a numeric(12,2),"
            + " w numeric(38,10), l bigint, f float8) %s",
        "INSERT INTO n VALUES " + rows);
  }

  public String layout() {
    return "PARTITIONED BY %s (%2$s) SORTED BY (%2$s)"
        .formatted(choices.oneOf("HASH", "RANGE"), choices.oneOf("k", "p", "q", "a", "w"));
  }

  /** A query whose first two columns are called {@code k} and {@code v}. */
  public String query() {
    return choices.oneOf(
        option(8, () -> "SELECT k, %s AS v, %s AS u FROM n".formatted(value("n"), value("n"))),
        option(
            2,
            () ->
                "SELECT k, (%s)::%s AS v FROM n WHERE %s"
                    .formatted(value("n"), choices.oneOf("text", "float8"), test("n", 2))),
        option(4, () -> "SELECT g AS k, %s AS v FROM n GROUP BY g".formatted(ofGroup())),
        option(
            2,
            () ->
                "SELECT k, %s OVER (%s) AS v FROM n"
                    .formatted(
                        aggregate(""),
                        choices.oneOf(
                            "PARTITION BY q",
                            "ORDER BY p",
                            "ORDER BY k ROWS 2 PRECEDING",
                            "ORDER BY q RANGE BETWEEN 1.5 PRECEDING AND 0.005 FOLLOWING",
                            "ORDER BY p DESC RANGE 0.5 PRECEDING"))),
        option(
            2,
            () ->
                "SELECT n.k, %s AS v, %s AS u FROM n %s JOIN n m ON %s = %s"
                    .formatted(
                        value("n"),
                        value("m"),
                        choices.oneOf("", "LEFT", "FULL"),
                        key("n"),
                        key("m"))),
        option(
            2,
            () ->
                "SELECT k, (SELECT sum(%s + %s) FROM n m WHERE %s %s %s) AS v FROM n"
                    .formatted(
                        number("n", 1),
                        column("m"),
                        column("m"),
                        choices.oneOf("=", "<"),
                        column("n"))),
        option(
            1,
            () ->
                "SELECT k, %s AS v FROM n UNION ALL SELECT k, %s FROM n"
                    .formatted(number("n", 1), number("n", 1))),
        option(
            1,
            () ->
                "SELECT count(*) AS k, %s AS v FROM n GROUP BY %s".formatted(ofGroup(), key("n"))));
  }

  /** A change of the table {@code made}, which one of the queries has made. */
  public String update() {
    return "UPDATE made SET v = v::numeric %s %s"
        .formatted(choices.oneOf("/ 3 +", "* 1.19 -", "/ 7 *", "+"), literal(6));
  }

  private String ofGroup() {
    return choices.oneOf(
        option(4, () -> aggregate("")),
        option(1, () -> aggregate("DISTINCT ")),
        option(1, () -> "%s(trim_scale(%s))".formatted(choices.oneOf("min", "max"), value("n"))),
        option(2, () -> "%s / nullif(%s, 0)".formatted(aggregate(""), aggregate(""))));
  }

  private String aggregate(String distinct) {
    String argument = choices.percent(20) ? choices.oneOf("n.k", "n.l") : number("n", 1);
    return "%s(%s%s)"
        .formatted(
            choices.oneOf("sum", "avg", "avg", "var_samp", "var_pop", "stddev_samp", "stddev_pop"),
            distinct,
            distinct.isEmpty() ? argument : "trim_scale(%s)".formatted(argument));
  }

  private String key(String table) {
    return choices.percent(70) ? column(table) : "(%s + 0.0)".formatted(column(table));
  }

  private String value(String table) {
    return number(table, choices.between(1, 3));
  }

  /** An expression of the type NUMERIC. Its arguments are kept within each function's domain. */
  private String number(String table, int depth) {
    if (depth == 0) {
      return choices.oneOf(
          option(10, () -> column(table)),
          option(3, () -> "(%s)::numeric".formatted(literal(22))),
          option(2, () -> "%s.%s::numeric".formatted(table, choices.oneOf("k", "l", "f"))));
    }
    String x = number(table, choices.between(0, depth - 1));
    String y = number(table, depth - 1);
    String mixed = choices.percent(25) ? table + choices.oneOf(".k", ".l") : y;
    String bounded = "least(greatest(%s, -20), 20.0)".formatted(y);
    String positive = "nullif(abs(%s), 0)".formatted(y);
    return choices.oneOf(
        option(10, () -> "(%s %s %s)".formatted(x, choices.oneOf("+", "-", "*", "*"), mixed)),
        option(
            8,
            () -> "(%s %s nullif(%s, 0))".formatted(x, choices.oneOf("/", "/", "/", "%"), mixed)),
        option(2, () -> "round(%s / nullif(%s, 0), %d)".formatted(x, mixed, choices.between(0, 6))),
        option(1, () -> "div(%s, nullif(%s, 0))".formatted(x, mixed)),
        option(
            4,
            () ->
                "%s(%s)"
                    .formatted(
                        choices.oneOf(
                            "-", "abs", "sign", "ceil", "floor", "round", "trunc", "trim_scale"),
                        y)),
        option(
            4,
            () ->
                "%s(%s, %s)"
                    .formatted(
                        choices.oneOf("round", "trunc"),
                        mixed,
                        choices.oneOf("2", "0", "-2", "18", "40", table + ".k - 3"))),
        option(4, () -> "%s(%s)".formatted(choices.oneOf("sqrt", "ln", "log"), positive)),
        option(1, () -> "log(%s, %s)".formatted(choices.oneOf("2", "0.5", "1.0001"), positive)),
        option(1, () -> "exp(%s)".formatted(bounded)),
        option(1, () -> "power(nullif(%s, 0), %s.g - 1)".formatted(y, table)),
        option(1, () -> "(nullif(abs(%s.q), 0) ^ %s)".formatted(table, bounded)),
        option(1, () -> "%s(%s)::numeric".formatted(choices.oneOf("scale", "min_scale"), y)),
        option(1, () -> "width_bucket(%s, -2.5, 1000, 7)::numeric".formatted(bounded)),
        option(
            3,
            () ->
                "%s::%s::numeric"
                    .formatted(
                        bounded,
                        choices.oneOf(
                            "numeric(9,2)",
                            "numeric(50,30)",
                            "numeric(5,-1)",
                            "smallint",
                            "text"))),
        option(
            1, () -> "(%s.f / 7)::%s::numeric".formatted(table, choices.oneOf("real", "float8"))),
        option(
            1,
            () ->
                "extract(%s FROM TIMESTAMP '2024-02-29 01:02:03.25' + %s.k * INTERVAL '7 hours')"
                    .formatted(
                        choices.oneOf("epoch", "second", "milliseconds", "day", "julian"), table)),
        option(
            3,
            () ->
                "%s(%s, %s)"
                    .formatted(choices.oneOf("coalesce", "nullif", "greatest", "least"), x, mixed)),
        // Were the condition constant, PostgreSQL would give a new column the type of one branch.
        option(
            2,
            () ->
                "CASE WHEN (%s) IS NOT DISTINCT FROM (%s.k >= 0) THEN %s ELSE %s END"
                    .formatted(test(table, 1), table, x, mixed)));
  }

  private String test(String table, int depth) {
    String x = number(table, choices.between(0, depth - 1));
    return choices.oneOf(
        option(2, () -> "%s %s %s".formatted(x, choices.oneOf("=", "<", ">=", "<>"), literal(3))),
        option(1, () -> "%s <= %s".formatted(x, number(table, depth - 1))),
        option(1, () -> "%s IN (%s, %s, %s)".formatted(x, literal(1), literal(1), literal(30))));
  }

  private String column(String table) {
    return table + "." + choices.among(COLUMNS);
  }

  private String stored(boolean mayBeSpecial, int wholeDigits) {
    if (mayBeSpecial && choices.percent(6)) {
      return choices.oneOf("'NaN'", "'Infinity'", "'-Infinity'") + "::numeric";
    }
    return choices.percent(10) ? "NULL" : literal(wholeDigits);
  }

  private String literal(int mostWholeDigits) {
    if (choices.percent(45)) {
      return choices.among(USUAL);
    }
    String whole = choices.percent(25) ? "0" : digits(choices.between(1, mostWholeDigits));
    String places = digits(choices.among(List.of(0, 2, 2, 5, 12, 21)));
    return choices.oneOf("", "", "-") + whole + (places.isEmpty() ? "" : "." + places);
  }

  private String digits(int count) {
    return IntStream.range(0, count)
        .mapToObj(_ -> String.valueOf(choices.percent(25) ? 0 : choices.between(0, 9)))
        .collect(Collectors.joining());
  }
}
