package io.stowage.acceptance.fuzz.generate;

import static java.util.stream.Collectors.joining;

import io.stowage.model.type.Direction;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A query whose rows are the same under every legal plan.
 *
 * @param bait what an optimizer might believe its layout to be
 * @param rows no fewer than it has
 */
record Relation(String sql, List<Attribute> columns, Bait bait, long rows) {
  /** As an item of a FROM clause, named after its first column. */
  String from() {
    return "(%s) AS r_%s".formatted(sql, columns.getFirst());
  }

  Relation where(String condition) {
    return new Relation(
        "SELECT %s FROM %s WHERE %s".formatted(list(columns), from(), condition),
        columns,
        bait,
        rows);
  }

  Relation keeping(List<Attribute> kept) {
    return new Relation("SELECT %s FROM %s".formatted(list(kept), from()), kept, bait, rows);
  }

  /** With more columns, each defined by an expression. */
  Relation extended(SequencedMap<Attribute, String> more, Bait newBait) {
    return new Relation(
        "SELECT %s, %s FROM %s".formatted(list(columns), definitions(more), from()),
        concat(columns, more.keySet()),
        newBait,
        rows);
  }

  List<Attribute> columnsOf(Family family) {
    return columns.stream().filter(column -> column.family() == family).toList();
  }

  /**
   * Chooses keys that match the layout, or nearly do: too few, too many, in another order, or
   * unrelated.
   */
  List<Attribute> keys(Dice dice) {
    List<Attribute> routed = bait.routed();
    List<Attribute> sorted = bait.sorted().stream().map(Ordered::column).toList();
    List<Attribute> keys =
        switch (dice.between(0, 11)) {
          case 0, 1, 2, 3 -> routed;
          case 4 -> routed.reversed();
          case 5 -> dice.some(routed, 1);
          case 6 -> concat(routed, dice.some(columns, 1));
          case 7, 8 -> sorted.stream().limit(dice.between(1, 3)).toList();
          case 9 -> dice.some(sorted, 2);
          default -> List.of();
        };
    List<Attribute> present = keys.stream().filter(columns::contains).distinct().toList();
    return present.isEmpty() ? dice.some(columns, dice.oneOf(1, 1, 2)) : present;
  }

  /** Chooses an order that matches the layout's, or nearly does. */
  List<Ordered> order(Dice dice) {
    List<Ordered> sorted =
        bait.sorted().stream()
            .skip(dice.oneOf(0, 0, 0, 1))
            .limit(dice.between(1, 3))
            .filter(step -> columns.contains(step.column()))
            .map(step -> dice.percent(85) ? step : new Ordered(step.column(), dice.direction()))
            .distinct()
            .toList();
    List<Ordered> order =
        sorted.isEmpty() || dice.percent(30)
            ? keys(dice).stream().map(key -> new Ordered(key, dice.direction())).toList()
            : sorted;
    return withoutRepeats(order);
  }

  /** Extends an order with all the other columns, so that only identical rows tie. */
  List<Ordered> total(List<Ordered> order) {
    return withoutRepeats(
        concat(order, columns.stream().map(column -> new Ordered(column, Direction.ASC)).toList()));
  }

  private static List<Ordered> withoutRepeats(List<Ordered> order) {
    Set<Attribute> seen = new HashSet<>();
    return order.stream().filter(step -> seen.add(step.column())).toList();
  }

  static String list(Collection<?> items) {
    return items.stream().map(Object::toString).collect(joining(", "));
  }

  static String definitions(SequencedMap<Attribute, String> columns) {
    return list(columns.entrySet().stream().map(e -> e.getValue() + " AS " + e.getKey()).toList());
  }

  /** Concatenates two collections and removes duplicates. */
  static <T> List<T> concat(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
