package io.stowage.acceptance.fuzz.generate;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Generates column names, expressions and conditions. None of them can fail, and none can tell -0.0
 * from 0.0.
 */
final class Scalars {
  private final Dice dice;
  private int names;

  Scalars(Dice dice) {
    this.dice = dice;
  }

  /** An expression and its type. */
  record Typed(String sql, Family family) {}

  Attribute fresh(Family family) {
    return new Attribute("c" + names++, family);
  }

  /** New names for these columns. */
  SequencedMap<Attribute, Attribute> fresh(List<Attribute> columns) {
    SequencedMap<Attribute, Attribute> renamed = new LinkedHashMap<>();
    columns.forEach(column -> renamed.put(column, fresh(column.family())));
    return renamed;
  }

  String constant(Family family) {
    return family.literal(dice.between(0, dice.oneOf(4, 9, 30)));
  }

  /** A column that may be compared with the given one, most often one of its own family. */
  Optional<Attribute> partner(Attribute column, List<Attribute> candidates) {
    boolean mixed = dice.percent(20);
    return dice.shuffled(candidates).stream()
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
  Typed variation(Attribute column, Relation input) {
    Family family = column.family();
    String other = dice.among(input.columnsOf(family)).name();
    String sql =
        switch (dice.between(1, 15)) {
          case 1 -> column.name();
          case 2 -> "coalesce(%s, %s)".formatted(column, constant(family));
          case 3 -> "coalesce(%s, %s)".formatted(column, other);
          case 4 -> "nullif(%s, %s)".formatted(column, constant(family));
          case 5 -> "CASE WHEN %s THEN %s ELSE %s END".formatted(test(input), column, other);
          case 6 -> dice.percent(80) ? constant(family) : family.nullLiteral();
          case 7, 8 -> family.isNumber() ? "(- %s)".formatted(column) : "";
          default -> "";
        };
    return sql.isEmpty() ? function(column, other) : new Typed(sql, family);
  }

  private Typed function(Attribute column, String other) {
    Family family = column.family();
    Typed form =
        dice.among(
            switch (family) {
              case WHOLE ->
                  List.of(
                      new Typed(dice.oneOf("($ + 1)", "abs($)", "($ % 3)", "($ / 2)"), family),
                      new Typed(
                          dice.oneOf(
                              "CAST($ AS BIGINT)", "greatest($, @)", "(CAST($ AS BIGINT) - @)"),
                          family),
                      new Typed("CAST($ AS DOUBLE)", Family.REAL),
                      new Typed("CAST($ AS DECIMAL(20,1))", Family.DECIMAL),
                      new Typed("CAST($ AS VARCHAR)", Family.TEXT));
              case DECIMAL ->
                  List.of(
                      new Typed(dice.oneOf("abs($)", "CAST($ AS DECIMAL(38,2))"), family),
                      new Typed("CAST($ AS DOUBLE)", Family.REAL));
              case REAL -> List.of(new Typed(dice.oneOf("abs($)", "floor($)", "($ + @)"), family));
              case TEXT ->
                  List.of(
                      new Typed(
                          dice.oneOf("($ || 'a')", "substring($, 1, 1)", "least($, @)"), family),
                      new Typed("length($)", Family.WHOLE));
              case DATE ->
                  List.of(
                      new Typed("($ + 1)", family),
                      new Typed("CAST($ AS TIMESTAMP)", Family.TIMESTAMP),
                      new Typed("CAST(extract(day FROM $) AS INTEGER)", Family.WHOLE));
              case TIMESTAMP ->
                  List.of(
                      new Typed("($ + INTERVAL '1' DAY)", family),
                      new Typed("CAST($ AS DATE)", Family.DATE));
              case BOOLEAN ->
                  List.of(new Typed(dice.oneOf("(NOT $)", "($ OR @)", "($ IS NULL)"), family));
            });
    return new Typed(form.sql().replace("$", column.name()).replace("@", other), form.family());
  }

  String condition(Relation input) {
    return switch (dice.between(0, 9)) {
      case 0 -> "(%s AND %s)".formatted(test(input), test(input));
      case 1 -> "(%s OR %s)".formatted(test(input), test(input));
      case 2 -> "(NOT %s)".formatted(test(input));
      default -> test(input);
    };
  }

  private String test(Relation input) {
    Attribute column = dice.among(input.keys(dice));
    String value = constant(column.family());
    String other = partner(column, input.columns()).orElse(column).name();
    return switch (dice.between(0, 11)) {
      case 0, 1 -> "(%s = %s)".formatted(column, value);
      case 2, 3, 4 -> "(%s %s %s)".formatted(column, inequality(), value);
      case 5 -> "(%s %s %s)".formatted(column, equality(), other);
      case 6, 7 -> "(%s %s %s)".formatted(column, inequality(), other);
      case 8 -> "(%s IS %s)".formatted(column, dice.oneOf("NULL", "NOT NULL", "NOT NULL"));
      case 9 ->
          "(%s %s (%s, %s))"
              .formatted(column, dice.oneOf("IN", "NOT IN"), value, constant(column.family()));
      case 10 -> "(%s IS DISTINCT FROM %s)".formatted(column, value);
      default ->
          column.family() == Family.TEXT
              ? "(%s LIKE '%s')".formatted(column, dice.oneOf("a%", "%1", "_", "%本%"))
              : "(%s BETWEEN %s AND %s)".formatted(column, column.family().literal(2), value);
    };
  }

  String equality() {
    return dice.percent(80) ? "=" : "IS NOT DISTINCT FROM";
  }

  String inequality() {
    return dice.oneOf("<", "<=", ">", ">=", ">=", "<>");
  }

  /**
   * An aggregate whose value is exact. {@code clause} follows the call: a FILTER, an OVER or
   * nothing.
   */
  Typed aggregate(Attribute column, boolean distinct, String clause) {
    Family family = column.family();
    String argument = "(%s%s)%s".formatted(distinct ? "DISTINCT " : "", column, clause);
    return switch (dice.between(0, family.isNumber() ? 5 : 3)) {
      case 0 -> new Typed("count(*)" + clause, Family.WHOLE);
      case 1 -> new Typed("count" + argument, Family.WHOLE);
      case 2, 3 ->
          new Typed(
              (family == Family.BOOLEAN
                      ? dice.oneOf("bool_and", "bool_or")
                      : dice.oneOf("min", "max"))
                  + argument,
              family);
      default ->
          new Typed(
              switch (family) {
                case WHOLE -> "CAST(sum" + argument + " % 1000003 AS BIGINT)";
                case REAL -> dice.percent(70) ? "sum" + argument : "floor(avg" + argument + ")";
                default -> "sum" + argument;
              },
              family);
    };
  }
}
