package io.stowage.acceptance.fuzz.generate;

import static java.util.stream.Collectors.joining;

import io.stowage.model.type.SortDirection;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A query whose rows are the same under every legal plan.
 *
 * @param keyHints what an optimizer might believe its layout to be
 * @param rows no fewer than it has
 */
record GeneratedRelation(
    String sql, List<GeneratedColumn> columns, LayoutKeyHints keyHints, long rows) {
  /** As an item of a FROM clause, named after its first column. */
  String from() {
    return "(%s) AS r_%s".formatted(sql, columns.getFirst());
  }

  GeneratedRelation where(String condition) {
    return new GeneratedRelation(
        "SELECT %s FROM %s WHERE %s".formatted(list(columns), from(), condition),
        columns,
        keyHints,
        rows);
  }

  GeneratedRelation keeping(List<GeneratedColumn> kept) {
    return new GeneratedRelation(
        "SELECT %s FROM %s".formatted(list(kept), from()), kept, keyHints, rows);
  }

  /** With more columns, each defined by an expression. */
  GeneratedRelation extended(SequencedMap<GeneratedColumn, String> more, LayoutKeyHints newHints) {
    return new GeneratedRelation(
        "SELECT %s, %s FROM %s".formatted(list(columns), definitions(more), from()),
        concat(columns, more.keySet()),
        newHints,
        rows);
  }

  List<GeneratedColumn> columnsOf(TypeFamily family) {
    return columns.stream().filter(column -> column.family() == family).toList();
  }

  /**
   * Chooses keys that match the layout, or nearly do: too few, too many, in another order, or
   * unrelated.
   */
  List<GeneratedColumn> keys(SeededRandom random) {
    List<GeneratedColumn> routed = keyHints.routed();
    List<GeneratedColumn> sorted =
        keyHints.sorted().stream().map(GeneratedSortKey::column).toList();
    List<GeneratedColumn> keys =
        switch (random.between(0, 11)) {
          case 0, 1, 2, 3 -> routed;
          case 4 -> routed.reversed();
          case 5 -> random.some(routed, 1);
          case 6 -> concat(routed, random.some(columns, 1));
          case 7, 8 -> sorted.stream().limit(random.between(1, 3)).toList();
          case 9 -> random.some(sorted, 2);
          default -> List.of();
        };
    List<GeneratedColumn> present = keys.stream().filter(columns::contains).distinct().toList();
    return present.isEmpty() ? random.some(columns, random.oneOf(1, 1, 2)) : present;
  }

  /** Chooses an order that matches the layout's, or nearly does. */
  List<GeneratedSortKey> order(SeededRandom random) {
    List<GeneratedSortKey> sorted =
        keyHints.sorted().stream()
            .skip(random.oneOf(0, 0, 0, 1))
            .limit(random.between(1, 3))
            .filter(step -> columns.contains(step.column()))
            .map(
                step ->
                    random.percent(85)
                        ? step
                        : new GeneratedSortKey(step.column(), random.direction()))
            .distinct()
            .toList();
    List<GeneratedSortKey> order =
        sorted.isEmpty() || random.percent(30)
            ? keys(random).stream()
                .map(key -> new GeneratedSortKey(key, random.direction()))
                .toList()
            : sorted;
    return withoutRepeats(order);
  }

  /** Extends an order with all the other columns, so that only identical rows tie. */
  List<GeneratedSortKey> total(List<GeneratedSortKey> order) {
    return withoutRepeats(
        concat(
            order,
            columns.stream()
                .map(column -> new GeneratedSortKey(column, SortDirection.ASC))
                .toList()));
  }

  private static List<GeneratedSortKey> withoutRepeats(List<GeneratedSortKey> order) {
    Set<GeneratedColumn> seen = new HashSet<>();
    return order.stream().filter(step -> seen.add(step.column())).toList();
  }

  static String list(Collection<?> items) {
    return items.stream().map(Object::toString).collect(joining(", "));
  }

  static String definitions(SequencedMap<GeneratedColumn, String> columns) {
    return list(columns.entrySet().stream().map(e -> e.getValue() + " AS " + e.getKey()).toList());
  }

  /** Concatenates two collections and removes duplicates. */
  static <T> List<T> concat(Collection<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
