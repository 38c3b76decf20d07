package io.stowage.acceptance.fuzz.generate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Generates column names, expressions and conditions. None of them can fail, and none can tell -0.0
 * from 0.0.
 */
final class ScalarExpressionGenerator {
  private final SeededRandom random;
  private int names;

  ScalarExpressionGenerator(SeededRandom random) {
    this.random = random;
  }

  /** An expression and its type. */
  record TypedExpression(String sql, TypeFamily family) {}

  GeneratedColumn fresh(TypeFamily family) {
    return new GeneratedColumn("c" + names++, family);
  }

  /** New names for these columns. */
  SequencedMap<GeneratedColumn, GeneratedColumn> fresh(List<GeneratedColumn> columns) {
    SequencedMap<GeneratedColumn, GeneratedColumn> renamed = new LinkedHashMap<>();
    columns.forEach(column -> renamed.put(column, fresh(column.family())));
    return renamed;
  }

  String constant(TypeFamily family) {
    return family.literal(random.between(0, random.oneOf(4, 9, 30)));
  }

  /** A column that may be compared with the given one, most often one of its own family. */
  Optional<GeneratedColumn> partner(GeneratedColumn column, List<GeneratedColumn> candidates) {
    boolean mixed = random.percent(20);
    return random.shuffled(candidates).stream()
        .filter(
            other ->
                mixed
                    ? other.family().comparesWith(column.family())
                    : other.family() == column.family())
        .findFirst();
  }

  /**
   * Generates an expression that equals the column, or differs from it slightly, such as its
   * negation or a COALESCE.
   */
  TypedExpression variation(GeneratedColumn column, GeneratedRelation input) {
    TypeFamily family = column.family();
    String other = random.among(input.columnsOf(family)).name();
    String sql =
        switch (random.between(1, 15)) {
          case 1 -> column.name();
          case 2 -> "coalesce(%s, %s)".formatted(column, constant(family));
          case 3 -> "coalesce(%s, %s)".formatted(column, other);
          case 4 -> "nullif(%s, %s)".formatted(column, constant(family));
          case 5 -> "CASE WHEN %s THEN %s ELSE %s END".formatted(test(input), column, other);
          case 6 -> random.percent(80) ? constant(family) : family.nullLiteral();
          case 7, 8 -> family.isNumber() ? "(- %s)".formatted(column) : "";
          default -> "";
        };
    return sql.isEmpty() ? function(column, other) : new TypedExpression(sql, family);
  }

  private TypedExpression function(GeneratedColumn column, String other) {
    TypeFamily family = column.family();
    TypedExpression form =
        random.among(
            switch (family) {
              case ARRAY ->
                  List.of(
                      new TypedExpression("($)[1]", TypeFamily.WHOLE),
                      new TypedExpression(random.oneOf("($)[1:1]", "CAST($ AS BIGINT[])"), family));
              case WHOLE ->
                  List.of(
                      new TypedExpression(
                          random.oneOf("($ + 1)", "abs($)", "($ % 3)", "($ / 2)"), family),
                      new TypedExpression(
                          random.oneOf(
                              "CAST($ AS BIGINT)", "greatest($, @)", "(CAST($ AS BIGINT) - @)"),
                          family),
                      new TypedExpression("CAST($ AS DOUBLE)", TypeFamily.REAL),
                      new TypedExpression("CAST($ AS DECIMAL(20,1))", TypeFamily.DECIMAL),
                      new TypedExpression("CAST($ AS VARCHAR)", TypeFamily.TEXT));
              case DECIMAL ->
                  List.of(
                      new TypedExpression(
                          random.oneOf(
                              "abs($)",
                              "CAST($ AS DECIMAL(38,2))",
                              "CAST($ AS DECIMAL)",
                              "($ + 0.50)"),
                          family),
                      new TypedExpression("CAST($ AS DOUBLE)", TypeFamily.REAL));
              case REAL ->
                  List.of(
                      new TypedExpression(random.oneOf("abs($)", "floor($)", "($ + @)"), family));
              case TEXT ->
                  List.of(
                      new TypedExpression(
                          random.oneOf("($ || 'a')", "substring($, 1, 1)", "least($, @)"), family),
                      new TypedExpression("length($)", TypeFamily.WHOLE));
              case DATE ->
                  List.of(
                      new TypedExpression("($ + 1)", family),
                      new TypedExpression("CAST($ AS TIMESTAMP)", TypeFamily.TIMESTAMP),
                      new TypedExpression(
                          "CAST(extract(day FROM $) AS INTEGER)", TypeFamily.WHOLE));
              case TIMESTAMP ->
                  List.of(
                      new TypedExpression("($ + INTERVAL '1' DAY)", family),
                      new TypedExpression("CAST($ AS DATE)", TypeFamily.DATE),
                      new TypedExpression("CAST($ AS TIME)", TypeFamily.TIME));
              case TIME ->
                  List.of(
                      new TypedExpression(
                          random.oneOf("($ + INTERVAL '23' HOUR)", "least($, @)"), family),
                      new TypedExpression(
                          "CAST(extract(minute FROM $) AS INTEGER)", TypeFamily.WHOLE));
              case INTERVAL ->
                  List.of(
                      new TypedExpression(
                          random.oneOf("($ + @)", "(- $)", "greatest($, @)"), family),
                      new TypedExpression("(TIMESTAMP '1969-12-29' + $)", TypeFamily.TIMESTAMP));
              case BOOLEAN ->
                  List.of(
                      new TypedExpression(
                          random.oneOf("(NOT $)", "($ OR @)", "($ IS NULL)"), family));
            });
    return new TypedExpression(
        form.sql().replace("$", column.name()).replace("@", other), form.family());
  }

  String condition(GeneratedRelation input) {
    return switch (random.between(0, 9)) {
      case 0 -> "(%s AND %s)".formatted(test(input), test(input));
      case 1 -> "(%s OR %s)".formatted(test(input), test(input));
      case 2 -> "(NOT %s)".formatted(test(input));
      default -> test(input);
    };
  }

  private String test(GeneratedRelation input) {
    GeneratedColumn column = random.among(input.keys(random));
    String value = constant(column.family());
    String other = partner(column, input.columns()).orElse(column).name();
    return switch (random.between(0, 11)) {
      case 0, 1 -> "(%s = %s)".formatted(column, value);
      case 2, 3, 4 -> "(%s %s %s)".formatted(column, inequality(), value);
      case 5 -> "(%s %s %s)".formatted(column, equality(), other);
      case 6, 7 -> "(%s %s %s)".formatted(column, inequality(), other);
      case 8 -> "(%s IS %s)".formatted(column, random.oneOf("NULL", "NOT NULL", "NOT NULL"));
      case 9 ->
          "(%s %s (%s, %s))"
              .formatted(column, random.oneOf("IN", "NOT IN"), value, constant(column.family()));
      case 10 -> "(%s IS DISTINCT FROM %s)".formatted(column, value);
      default ->
          column.family() == TypeFamily.TEXT
              ? "(%s LIKE '%s')".formatted(column, random.oneOf("a%", "%1", "_", "%本%"))
              : "(%s BETWEEN %s AND %s)".formatted(column, column.family().literal(2), value);
    };
  }

  String equality() {
    return random.percent(80) ? "=" : "IS NOT DISTINCT FROM";
  }

  String inequality() {
    return random.oneOf("<", "<=", ">", ">=", ">=", "<>");
  }

  /**
   * An aggregate whose value is exact. {@code clause} follows the call: a FILTER, an OVER or
   * nothing.
   */
  TypedExpression aggregate(GeneratedColumn column, boolean distinct, String clause) {
    TypeFamily family = column.family();
    String argument = "(%s%s)%s".formatted(distinct ? "DISTINCT " : "", column, clause);
    return switch (random.between(0, family.isNumber() ? 5 : 3)) {
      case 0 -> new TypedExpression("count(*)" + clause, TypeFamily.WHOLE);
      case 1 -> new TypedExpression("count" + argument, TypeFamily.WHOLE);
      case 2, 3 ->
          new TypedExpression(
              (family == TypeFamily.BOOLEAN
                      ? random.oneOf("bool_and", "bool_or")
                      : random.oneOf("min", "max"))
                  + argument,
              family);
      default ->
          new TypedExpression(
              switch (family) {
                case WHOLE -> "CAST(sum" + argument + " % 1000003 AS BIGINT)";
                case REAL -> random.percent(70) ? "sum" + argument : "floor(avg" + argument + ")";
                default -> "sum" + argument;
              },
              family);
    };
  }
}
