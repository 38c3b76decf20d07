package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes a table that is also written to Parquet and CSV, and queries of it with BYTEA, {@code
 * string_agg} and covariances.
 */
public final class ExportedTableGenerator {
  private static final Pattern TABLE = Pattern.compile("\\bexported\\b");
  private static final String COLUMNS =
      "id INTEGER, b BYTEA, s TEXT, x INTEGER, y NUMERIC(6,2), z DOUBLE PRECISION, d DATE";

  private final RecordedChoices choices;
  private final String insert;

  public ExportedTableGenerator(RecordedChoices choices) {
    this.choices = choices;
    insert =
        IntStream.range(0, choices.between(1, 30))
            .mapToObj(this::row)
            .collect(Collectors.joining(", ", "INSERT INTO exported VALUES ", ""));
  }

  /** The fractions are binary ones, so that PostgreSQL too finds a constant's variance to be 0. */
  private String row(int id) {
    return "(%d, %s, %s, %s, %s, %s, %s)"
        .formatted(
            id,
            orNull(bytesLiteral()),
            orNull(textLiteral()),
            orNull("" + choices.between(-2, 3)),
            orNull("" + choices.between(-20, 20) / 4.0),
            orNull("" + choices.between(-99, 99) / 8.0),
            orNull(date()));
  }

  public List<String> plainDefinition() {
    return List.of("CREATE TABLE exported (%s)".formatted(COLUMNS), insert);
  }

  public List<String> stowageDefinition(Path folder) {
    String layout =
        choices.oneOf(
            "",
            "REPLICATED",
            "PARTITIONED BY HASH (b) SORTED BY (b)",
            "PARTITIONED BY RANGE (b) SORTED BY (b DESC)",
            "PARTITIONED BY HASH (x) SORTED BY (x, b)");
    return List.of(
        "CREATE TABLE exported (%s) %s".formatted(COLUMNS, layout),
        insert,
        "CREATE LOCATION exports '%s'".formatted(folder),
        "COPY exported TO '%s/parquet'".formatted(folder),
        "COPY exported TO '%s/csv' (FORMAT csv, HEADER%s)"
            .formatted(folder, choices.oneOf("", ", COMPRESSION gzip", ", DELIMITER ';'")),
        "SET planner = " + choices.oneOf("aware", "aware", "blind", "naive"),
        "SET broadcast = " + choices.oneOf("on", "off"),
        "SET transformations = " + choices.oneOf("on", "always"));
  }

  /** Has each mention of the table read either it or one of its exports. */
  public String withAnySources(String query, Path folder) {
    return TABLE
        .matcher(query)
        .replaceAll(
            table ->
                Matcher.quoteReplacement(
                    choices.oneOf(
                        table.group(),
                        "read_parquet('%s/parquet')".formatted(folder),
                        "read_csv('%s/csv', header => true, columns => '%s')"
                            .formatted(folder, COLUMNS))));
  }

  public String query() {
    String from = " FROM exported t" + (choices.percent(50) ? " WHERE " + condition() : "");
    String key = choices.oneOf("t.b", "t.x", "t.s", "t.d", "length(t.b)");
    return switch (choices.between(0, 8)) {
      case 0 -> "SELECT t.*, %s, %s%s".formatted(bytes(), text(), from);
      case 1 -> "SELECT %s, %s%s".formatted(aggregate(), aggregate(), from);
      case 2, 3 ->
          "SELECT %s, %s, %s%s GROUP BY %s (%s)"
              .formatted(key, aggregate(), aggregate(), from, choices.oneOf("", "", "ROLLUP"), key);
      case 4 -> "SELECT t.id, %s%s".formatted(windowCall(key), from);
      case 5 ->
          "SELECT o.b, count(*), %s FROM exported o %s JOIN exported t USING (%s) GROUP BY o.b"
              .formatted(
                  aggregate(),
                  choices.oneOf("", "LEFT", "FULL"),
                  choices.oneOf("b", "x", "s", "b, x"));
      case 6 ->
          "SELECT o.id, (SELECT %s FROM exported t WHERE t.b %s o.b) FROM exported o"
              .formatted(aggregate(), comparison());
      case 7 ->
          "SELECT %s%s %s SELECT o.b FROM exported o"
              .formatted(bytes(), from, choices.oneOf("UNION", "INTERSECT", "EXCEPT ALL"));
      default -> "SELECT t.id, t.b%s ORDER BY %s LIMIT 5".formatted(from, order());
    };
  }

  private String aggregate() {
    String value = text();
    return switch (choices.between(0, 3)) {
      case 0 -> "string_agg(%s, %s ORDER BY %s)%s".formatted(value, delimiter(), order(), filter());
      case 1 ->
          "string_agg(DISTINCT %s, '-' ORDER BY %s %s)%s"
              .formatted(value, value, direction(), filter());
      default -> rounded(covariance(choices.oneOf("", "", "DISTINCT ")));
    };
  }

  private String windowCall(String key) {
    String over =
        " OVER (%s ORDER BY %s %s)"
            .formatted(
                choices.oneOf("", "PARTITION BY " + key),
                order(),
                choices.oneOf(
                    "", "ROWS 2 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"));
    return choices.percent(50)
        ? "string_agg(%s, %s)%s%s".formatted(text(), delimiter(), filter(), over)
        : rounded(covariance("") + over);
  }

  private String covariance(String quantifier) {
    return "%s(%s%s, %s)%s"
        .formatted(
            choices.oneOf("corr", "covar_pop", "covar_samp"),
            quantifier,
            number(),
            number(),
            filter());
  }

  /** The last digits may differ. The addend keeps exact results away from where rounding turns. */
  private static String rounded(String value) {
    return "round((%s + 0.00000123457)::numeric, 4)".formatted(value);
  }

  private String filter() {
    return choices.percent(25) ? " FILTER (WHERE %s)".formatted(condition()) : "";
  }

  private String condition() {
    return switch (choices.between(0, 5)) {
      case 0 -> "%s %s %s".formatted(bytes(), comparison(), bytesLiteral());
      case 1 ->
          "t.b %s (%s, %s)"
              .formatted(choices.oneOf("IN", "NOT IN"), bytesLiteral(), bytesLiteral());
      case 2 -> "t.%s IS %s NULL".formatted(choices.oneOf("b", "s", "x"), choices.oneOf("", "NOT"));
      case 3 -> "t.d %s %s".formatted(comparison(), date());
      case 4 -> "t.s %s %s".formatted(comparison(), textLiteral());
      default -> "%s %s %d".formatted(number(), comparison(), choices.between(-2, 3));
    };
  }

  private String comparison() {
    return choices.oneOf("=", "=", "<>", "<", ">=", "IS NOT DISTINCT FROM");
  }

  private String order() {
    return "t.%s %s, t.id".formatted(choices.oneOf("b", "b", "s", "x"), direction());
  }

  private String direction() {
    return choices.oneOf("ASC", "DESC", "NULLS FIRST", "DESC NULLS LAST");
  }

  private String delimiter() {
    return choices.oneOf("','", "''", "NULL", "t.s");
  }

  private String number() {
    return choices.oneOf("t.id", "t.x", "t.y", "t.z", "octet_length(t.b)");
  }

  private String bytes() {
    return choices.oneOf(
        "t.b",
        "t.b",
        "(t.b || %s)".formatted(bytesLiteral()),
        "coalesce(t.b, %s)".formatted(bytesLiteral()),
        "greatest(t.b, %s)".formatted(bytesLiteral()),
        "convert_to(t.s, 'UTF8')",
        "decode(encode(t.b, '%1$s'), '%1$s')".formatted(encoding()));
  }

  private String text() {
    return choices.oneOf(
        "t.s",
        "t.s",
        bytes() + "::text",
        "md5(%s)".formatted(bytes()),
        "encode(%s, '%s')".formatted(bytes(), encoding()));
  }

  private String encoding() {
    return choices.oneOf("hex", "base64", "escape");
  }

  private String bytesLiteral() {
    return "'\\x%s%s'::bytea"
        .formatted(
            choices.oneOf(
                "", "", "00", "61", "7f", "80", "5c22", "ff".repeat(8), "c3a4".repeat(30)),
            choices.oneOf("", "", "00", "ff"));
  }

  private String textLiteral() {
    return "'%s'"
        .formatted(
            choices.oneOf(
                "", " ", "a", "a ", "a,b;c", "\"", "two\nlines", "NULL", "\\N", "007", "ä€"));
  }

  private String date() {
    return "DATE '2024-02-2%d'".formatted(choices.between(5, 9));
  }

  private String orNull(String value) {
    return choices.percent(15) ? "NULL" : value;
  }
}
