package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.concat;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.definitions;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Puts a random operator with one input, such as a filter, an aggregate or a window, on top of a
 * relation.
 */
record UnaryOperatorGenerator(SeededRandom random, ScalarExpressionGenerator scalars) {
  GeneratedRelation any(GeneratedRelation input) {
    return switch (random.between(0, 18)) {
      case 0, 1, 2 -> input.where(scalars.condition(input));
      case 3, 4, 5, 6 -> project(input);
      case 7, 8, 9, 10 -> aggregate(input);
      case 11 -> distinct(input);
      case 12 -> groupingSets(input);
      case 13, 14, 15 -> new WindowOperatorGenerator(random, scalars).over(input);
      case 16 -> random.percent(70) ? unnest(input) : recursion(input);
      case 17 -> inlineRows(input);
      default -> limit(input);
    };
  }

  /**
   * Each row is repeated, so the layout stays but no key does. The hints may move to the elements.
   */
  private GeneratedRelation unnest(GeneratedRelation input) {
    GeneratedColumn key = random.among(input.keys(random));
    boolean isArray = key.family() == TypeFamily.ARRAY;
    String array =
        isArray
            ? key.name()
            : "ARRAY[%1$s, %2$s, %1$s]".formatted(key, random.among(input.columnsOf(key.family())));
    GeneratedColumn element = scalars.fresh(isArray ? TypeFamily.WHOLE : key.family());
    return new GeneratedRelation(
        "SELECT %s, unnest(%s) AS %s FROM %s"
            .formatted(list(input.columns()), array, element, input.from()),
        concat(input.columns(), List.of(element)),
        random.percent(25) ? input.keyHints().renamed(Map.of(key, element)) : input.keyHints(),
        3 * input.rows());
  }

  /**
   * Adds a computed column. The key hints move to it, whether or not the expression preserves the
   * layout.
   */
  private GeneratedRelation project(GeneratedRelation input) {
    GeneratedColumn key = random.among(input.keys(random));
    ScalarExpressionGenerator.TypedExpression value = scalars.variation(key, input);
    GeneratedColumn column = scalars.fresh(value.family());
    GeneratedRelation extended =
        input.extended(
            new LinkedHashMap<>(Map.of(column, value.sql())),
            random.percent(75) ? input.keyHints().renamed(Map.of(key, column)) : input.keyHints());
    List<GeneratedColumn> others =
        extended.columns().stream().filter(other -> !other.equals(key)).toList();
    return random.percent(40) ? extended : extended.keeping(others);
  }

  private GeneratedRelation aggregate(GeneratedRelation input) {
    List<GeneratedColumn> keys = random.percent(8) ? List.of() : input.keys(random);
    SequencedMap<GeneratedColumn, String> calls = calls(input);
    String sql =
        keys.isEmpty()
            ? totals(calls, input)
            : "SELECT %1$s, %2$s FROM %3$s GROUP BY %1$s"
                .formatted(list(keys), definitions(calls), input.from());
    return new GeneratedRelation(
        sql + (random.percent(12) ? " HAVING count(*) %s 2".formatted(scalars.inequality()) : ""),
        concat(keys, calls.keySet()),
        random.percent(70) ? input.keyHints().routedBy(keys) : input.keyHints(),
        keys.isEmpty() ? 1 : input.rows());
  }

  /** An aggregate that lets the joins below it fold their inputs: extremes alone, or counts too. */
  GeneratedRelation foldable(GeneratedRelation input) {
    List<GeneratedColumn> keys = random.some(input.keys(random), random.between(0, 1));
    SequencedMap<GeneratedColumn, String> calls = new LinkedHashMap<>();
    boolean counts = random.percent(50);
    for (GeneratedColumn argument : random.some(input.columnsOf(TypeFamily.WHOLE), 2)) {
      String function =
          counts
              ? random.oneOf("count(%s)", "CAST(sum(%s %% 1000) AS BIGINT)", "max(%s)")
              : random.oneOf("min(%s)", "max(%s)", "max(%s)", "count(DISTINCT %s)");
      calls.put(scalars.fresh(TypeFamily.WHOLE), function.formatted(argument));
    }
    if (counts || calls.isEmpty()) {
      calls.put(scalars.fresh(TypeFamily.WHOLE), "count(*)");
    }
    String sql =
        keys.isEmpty()
            ? "SELECT %s FROM %s".formatted(definitions(calls), input.from())
            : "SELECT %1$s, %2$s FROM %3$s GROUP BY %1$s"
                .formatted(list(keys), definitions(calls), input.from());
    return new GeneratedRelation(
        sql,
        concat(keys, calls.keySet()),
        input.keyHints().routedBy(keys),
        Math.max(1, input.rows()));
  }

  /** Two totals are written as two scalar subqueries, which the optimizer may merge again. */
  private static String totals(
      SequencedMap<GeneratedColumn, String> calls, GeneratedRelation input) {
    if (calls.size() != 2) {
      return "SELECT %s FROM %s".formatted(definitions(calls), input.from());
    }
    SequencedMap<GeneratedColumn, String> apart = new LinkedHashMap<>(calls);
    apart.replaceAll((_, call) -> "(SELECT %s FROM %s)".formatted(call, input.from()));
    return "SELECT " + definitions(apart);
  }

  private GeneratedRelation groupingSets(GeneratedRelation input) {
    List<GeneratedColumn> keys =
        concat(input.keys(random), random.some(input.columns(), 1)).stream().limit(3).toList();
    String sets =
        switch (random.between(0, 3)) {
          case 0 -> "ROLLUP (%s)".formatted(list(keys));
          case 1 -> "CUBE (%s)".formatted(list(keys));
          default ->
              "GROUPING SETS ((%s), (%s))"
                  .formatted(list(keys), list(random.some(keys, random.between(0, 2))));
        };
    SequencedMap<GeneratedColumn, String> calls = calls(input);
    if (random.percent(40)) {
      calls.put(scalars.fresh(TypeFamily.WHOLE), "grouping(%s)".formatted(random.among(keys)));
    }
    return new GeneratedRelation(
        "SELECT %s, %s FROM %s GROUP BY %s"
            .formatted(list(keys), definitions(calls), input.from(), sets),
        concat(keys, calls.keySet()),
        input.keyHints(),
        (input.rows() + 1) << keys.size());
  }

  private SequencedMap<GeneratedColumn, String> calls(GeneratedRelation input) {
    SequencedMap<GeneratedColumn, String> calls = new LinkedHashMap<>();
    for (GeneratedColumn argument : random.some(input.columns(), random.between(1, 3))) {
      String filter =
          random.percent(12) ? " FILTER (WHERE %s)".formatted(scalars.condition(input)) : "";
      ScalarExpressionGenerator.TypedExpression call =
          scalars.aggregate(argument, random.percent(12), filter);
      calls.put(scalars.fresh(call.family()), call.sql());
    }
    return calls;
  }

  /** Turns some columns into rows. The layout stays, but no key does. */
  private GeneratedRelation inlineRows(GeneratedRelation input) {
    GeneratedColumn key = random.among(input.keys(random));
    GeneratedColumn value = scalars.fresh(key.family());
    List<String> rows = new ArrayList<>();
    for (GeneratedColumn column :
        concat(List.of(key), random.some(input.columnsOf(key.family()), 2))) {
      rows.add(
          "SELECT %s AS %s%s"
              .formatted(
                  column, value, random.percent(25) ? " WHERE " + scalars.condition(input) : ""));
    }
    rows.add("SELECT " + scalars.constant(key.family()));
    String united = "(%s) AS l_%s".formatted(String.join(" UNION ALL ", rows), value);
    if (random.percent(25)) {
      ScalarExpressionGenerator.TypedExpression total = scalars.aggregate(value, false, "");
      return input.extended(
          new LinkedHashMap<>(
              Map.of(
                  scalars.fresh(total.family()),
                  "(SELECT %s FROM %s)".formatted(total.sql(), united))),
          input.keyHints());
    }
    return new GeneratedRelation(
        "SELECT %s, %s FROM %s, LATERAL %s"
            .formatted(list(input.columns()), value, input.from(), united),
        concat(input.columns(), List.of(value)),
        random.percent(25) ? input.keyHints().renamed(Map.of(key, value)) : input.keyHints(),
        rows.size() * input.rows());
  }

  private GeneratedRelation distinct(GeneratedRelation input) {
    List<GeneratedColumn> columns =
        concat(input.keys(random), random.some(input.columns(), random.between(0, 2)));
    return new GeneratedRelation(
        "SELECT DISTINCT %s FROM %s".formatted(list(columns), input.from()),
        columns,
        input.keyHints(),
        input.rows());
  }

  private GeneratedRelation limit(GeneratedRelation input) {
    List<GeneratedSortKey> order = input.order(random);
    GeneratedRelation narrow =
        input.keeping(
            concat(
                order.stream().map(GeneratedSortKey::column).toList(),
                random.some(input.columns(), random.between(0, 3))));
    String cut =
        random.percent(8)
            ? "OFFSET 3"
            : "LIMIT %d OFFSET %d"
                .formatted(
                    random.oneOf(0, 1, 1, 2, 2, 5, 30, 30, 200), random.oneOf(0, 0, 0, 1, 7));
    return new GeneratedRelation(
        "%s ORDER BY %s %s".formatted(narrow.sql(), list(narrow.total(order)), cut),
        narrow.columns(),
        new LayoutKeyHints(input.keyHints().routed(), order),
        input.rows());
  }

  /** Two further rounds, in each of which a key may change places with another column. */
  private GeneratedRelation recursion(GeneratedRelation input) {
    GeneratedColumn key = random.among(input.keys(random));
    GeneratedColumn depth = scalars.fresh(TypeFamily.WHOLE);
    List<String> first =
        input.columns().stream()
            .map(
                column ->
                    column.family() == key.family()
                        ? key.family().widest(column.name())
                        : column.name())
            .toList();
    List<GeneratedColumn> next = new ArrayList<>(input.columns());
    Collections.swap(
        next, next.indexOf(key), next.indexOf(random.among(input.columnsOf(key.family()))));
    return new GeneratedRelation(
        "SELECT * FROM (WITH RECURSIVE walk_%1$s (%2$s, %1$s) AS (SELECT %3$s, 0 FROM %4$s %5$s SELECT %6$s, %1$s + 1 FROM walk_%1$s WHERE %1$s < 2) SELECT * FROM walk_%1$s) AS w_%1$s"
            .formatted(
                depth,
                list(input.columns()),
                list(first),
                input.from(),
                random.oneOf("UNION", "UNION ALL"),
                list(next)),
        concat(input.columns(), List.of(depth)),
        input.keyHints(),
        3 * input.rows());
  }
}
