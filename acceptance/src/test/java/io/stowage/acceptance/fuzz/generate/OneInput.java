package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.Relation.concat;
import static io.stowage.acceptance.fuzz.generate.Relation.definitions;
import static io.stowage.acceptance.fuzz.generate.Relation.list;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Puts a random operator with one input, such as a filter, an aggregate or a window, on top of a
 * relation.
 */
record OneInput(Dice dice, Scalars scalars) {
  Relation any(Relation input) {
    return switch (dice.between(0, 16)) {
      case 0, 1, 2 -> input.where(scalars.condition(input));
      case 3, 4, 5, 6 -> project(input);
      case 7, 8, 9, 10 -> aggregate(input);
      case 11 -> distinct(input);
      case 12 -> groupingSets(input);
      case 13, 14, 15 -> new Windows(dice, scalars).over(input);
      default -> limit(input);
    };
  }

  /**
   * Adds a computed column. The key hints move to it, whether or not the expression preserves the
   * layout.
   */
  private Relation project(Relation input) {
    Attribute key = dice.among(input.keys(dice));
    Scalars.Typed value = scalars.variation(key, input);
    Attribute column = scalars.fresh(value.family());
    Relation extended =
        input.extended(
            new LinkedHashMap<>(Map.of(column, value.sql())),
            dice.percent(75) ? input.bait().renamed(Map.of(key, column)) : input.bait());
    List<Attribute> others =
        extended.columns().stream().filter(other -> !other.equals(key)).toList();
    return dice.percent(40) ? extended : extended.keeping(others);
  }

  private Relation aggregate(Relation input) {
    List<Attribute> keys = dice.percent(8) ? List.of() : input.keys(dice);
    SequencedMap<Attribute, String> calls = calls(input);
    String sql =
        keys.isEmpty()
            ? "SELECT %s FROM %s".formatted(definitions(calls), input.from())
            : "SELECT %1$s, %2$s FROM %3$s GROUP BY %1$s"
                .formatted(list(keys), definitions(calls), input.from());
    return new Relation(
        sql + (dice.percent(12) ? " HAVING count(*) %s 2".formatted(scalars.inequality()) : ""),
        concat(keys, calls.keySet()),
        dice.percent(70) ? input.bait().routedBy(keys) : input.bait(),
        keys.isEmpty() ? 1 : input.rows());
  }

  private Relation groupingSets(Relation input) {
    List<Attribute> keys =
        concat(input.keys(dice), dice.some(input.columns(), 1)).stream().limit(3).toList();
    String sets =
        switch (dice.between(0, 3)) {
          case 0 -> "ROLLUP (%s)".formatted(list(keys));
          case 1 -> "CUBE (%s)".formatted(list(keys));
          default ->
              "GROUPING SETS ((%s), (%s))"
                  .formatted(list(keys), list(dice.some(keys, dice.between(0, 2))));
        };
    SequencedMap<Attribute, String> calls = calls(input);
    if (dice.percent(40)) {
      calls.put(scalars.fresh(Family.WHOLE), "grouping(%s)".formatted(dice.among(keys)));
    }
    return new Relation(
        "SELECT %s, %s FROM %s GROUP BY %s"
            .formatted(list(keys), definitions(calls), input.from(), sets),
        concat(keys, calls.keySet()),
        input.bait(),
        (input.rows() + 1) << keys.size());
  }

  private SequencedMap<Attribute, String> calls(Relation input) {
    SequencedMap<Attribute, String> calls = new LinkedHashMap<>();
    for (Attribute argument : dice.some(input.columns(), dice.between(1, 3))) {
      String filter =
          dice.percent(12) ? " FILTER (WHERE %s)".formatted(scalars.condition(input)) : "";
      Scalars.Typed call = scalars.aggregate(argument, dice.percent(12), filter);
      calls.put(scalars.fresh(call.family()), call.sql());
    }
    return calls;
  }

  private Relation distinct(Relation input) {
    List<Attribute> columns =
        concat(input.keys(dice), dice.some(input.columns(), dice.between(0, 2)));
    return new Relation(
        "SELECT DISTINCT %s FROM %s".formatted(list(columns), input.from()),
        columns,
        input.bait(),
        input.rows());
  }

  private Relation limit(Relation input) {
    List<Ordered> order = input.order(dice);
    Relation narrow =
        input.keeping(
            concat(
                order.stream().map(Ordered::column).toList(),
                dice.some(input.columns(), dice.between(0, 3))));
    String cut =
        dice.percent(8)
            ? "OFFSET 3"
            : "LIMIT %d OFFSET %d"
                .formatted(dice.oneOf(0, 1, 1, 2, 2, 5, 30, 30, 200), dice.oneOf(0, 0, 0, 1, 7));
    return new Relation(
        "%s ORDER BY %s %s".formatted(narrow.sql(), list(narrow.total(order)), cut),
        narrow.columns(),
        new Bait(input.bait().routed(), order),
        input.rows());
  }
}
