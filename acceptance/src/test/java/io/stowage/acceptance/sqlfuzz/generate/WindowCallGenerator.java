package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the window functions of one SELECT.
 *
 * <p>Ranks and RANGE frames treat all peers alike. A function that counts rows needs an order by
 * all the input's columns, so that only equal rows tie. A SELECT gets at most one such function:
 * two of them could number equal rows in different orders.
 */
final class WindowCallGenerator {
  private static final int MOST_TIE_BREAKERS = 9;

  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final GeneratorScope input;
  private final List<String> definitions = new ArrayList<>();
  private boolean countedRows;

  /**
   * {@code input} is the scope of arguments and keys, which a CASE around a call does not guard.
   */
  WindowCallGenerator(SqlGrammarGenerator grammar, GeneratorScope input) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.input = input.in(SqlFeature.SUBQUERY_ELSEWHERE).nested();
  }

  String function(GeneratedSqlType type) {
    boolean mayCount =
        !countedRows
            && tieBreakers().size() <= MOST_TIE_BREAKERS
            && input.groups().filter(GeneratorScope.GroupingContext::hasSets).isEmpty();
    return choices.oneOf(
        option(4, () -> new AggregateCallGenerator(grammar, input).over(type, rangeWindow())),
        option(
            when(type.isNumber(), 4),
            () -> whole(type, choices.oneOf("rank()", "dense_rank()"), window(order(), ""))),
        option(
            when(type == GeneratedSqlType.NUMERIC, 1),
            () ->
                "round(CAST(%s OVER %s AS numeric), 3)"
                    .formatted(
                        choices.oneOf("cume_dist()", "percent_rank()"), window(order(), ""))),
        option(when(mayCount, 5), () -> countingRows(type)));
  }

  /** The WINDOW clause for the functions so far. */
  String clause() {
    return definitions.isEmpty() ? "" : " WINDOW " + list(definitions);
  }

  private String countingRows(GeneratedSqlType type) {
    countedRows = true;
    List<String> order = new ArrayList<>(order());
    order.addAll(tieBreakers());
    return choices.oneOf(
        option(3, () -> "%s OVER %s".formatted(offset(type), window(order, ""))),
        option(
            when(type.isNumber(), 4),
            () ->
                whole(
                    type,
                    choices.oneOf("row_number()", "row_number()", "ntile(2)"),
                    window(order, ""))),
        option(
            2,
            () ->
                "%s OVER %s"
                    .formatted(
                        choices
                            .oneOf("first_value(%s)", "last_value(%s)", "nth_value(%s, 2)")
                            .formatted(argument(type)),
                        window(order, frame("ROWS", true)))),
        option(
            2,
            () ->
                new AggregateCallGenerator(grammar, input)
                    .over(type, window(order, frame("ROWS", true)))));
  }

  private String offset(GeneratedSqlType type) {
    String function = choices.oneOf("lag", "lead");
    String value = argument(type);
    return choices.percent(40)
        ? "%s(%s, %d, %s)"
            .formatted(function, value, choices.between(0, 2), grammar.expression(input, type))
        : "%s(%s)".formatted(function, value);
  }

  /** These functions take their type from the argument, and a quoted string has none. */
  private String argument(GeneratedSqlType type) {
    String value = grammar.expression(input, type);
    return value.startsWith("'") ? type.cast(value) : value;
  }

  private List<String> tieBreakers() {
    return input
        .groups()
        .map(groups -> groups.keys().stream().map(GeneratedExpression::sql))
        .orElseGet(() -> input.local().stream().map(column -> column.spellings().getFirst()))
        .toList();
  }

  private static String whole(GeneratedSqlType type, String function, String window) {
    String call = function + " OVER " + window;
    return type.accepts(GeneratedSqlType.BIGINT) ? call : type.cast(call);
  }

  private String rangeWindow() {
    return choices.oneOf(
        option(6, () -> window(order(), "")),
        option(1, () -> window(order(), frame("RANGE", false))),
        option(
            1,
            () ->
                window(
                    List.of(
                        GeneratedSqlType.INTEGER.cast(
                                grammar.expression(input, GeneratedSqlType.INTEGER))
                            + OrderByGenerator.direction(choices)),
                    frame("RANGE", true))));
  }

  private List<String> order() {
    return choices.several(
        0, 2, () -> grammar.key(input).sql() + OrderByGenerator.direction(choices));
  }

  private String frame(String unit, boolean offsets) {
    List<String> bounds =
        offsets
            ? List.of(
                "UNBOUNDED PRECEDING",
                "2 PRECEDING",
                "1 PRECEDING",
                "CURRENT ROW",
                "1 FOLLOWING",
                "2 FOLLOWING",
                "UNBOUNDED FOLLOWING")
            : List.of("UNBOUNDED PRECEDING", "CURRENT ROW", "UNBOUNDED FOLLOWING");
    int start = choices.between(0, bounds.size() - 2);
    int end = choices.between(Math.max(1, start), bounds.size() - 1);
    return " %s BETWEEN %s AND %s".formatted(unit, bounds.get(start), bounds.get(end));
  }

  private String window(List<String> order, String frame) {
    String partition =
        choices
            .maybe(
                45,
                "partition",
                () -> "PARTITION BY " + list(choices.several(1, 2, () -> grammar.key(input).sql())))
            .orElse("");
    String rest = (order.isEmpty() ? "" : " ORDER BY " + list(order)) + frame;
    return choices.part(
        "window",
        () ->
            choices.oneOf(
                option(8, () -> "(%s)".formatted((partition + rest).strip())),
                option(1, () -> define(partition + rest)),
                option(1, () -> "(%s%s)".formatted(define(partition), rest))));
  }

  private String define(String specification) {
    String name = "w" + definitions.size();
    definitions.add("%s AS (%s)".formatted(name, specification.strip()));
    return name;
  }
}
