package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.Relation.list;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Generates random PARTITIONED BY and SORTED BY clauses. */
public final class RandomLayout {
  private RandomLayout() {}

  /**
   * Generates a layout for a {@link RandomTable}. The keys come from a short list, so that tables
   * often share them.
   */
  public static String forTable(Dice dice, List<Field> fields) {
    List<Attribute> columns =
        fields.stream().map(field -> new Attribute(field.name(), Family.of(field.type()))).toList();
    List<Attribute> keys =
        dice.oneOf("0", "0", "1", "1", "1", "2", "3", "3", "12", "12", "21", "13", "10")
            .chars()
            .mapToObj(digit -> columns.get(digit - '0'))
            .toList();
    return clauses(dice, keys, columns);
  }

  static String clauses(Dice dice, List<Attribute> keys, List<Attribute> columns) {
    List<Ordered> directed = keys.stream().map(key -> new Ordered(key, dice.direction())).toList();
    String partitions = dice.percent(35) ? "" : " PARTITIONS " + dice.oneOf(1, 2, 3, 4, 6, 8, 13);
    String spread =
        switch (dice.between(0, 11)) {
          case 0 -> "REPLICATED";
          case 1 -> "UNPARTITIONED" + partitions;
          case 2 -> "PARTITIONED BY RANGE (%s)%s".formatted(list(directed), partitions);
          case 3, 4, 5 ->
              "PARTITIONED BY RANGE (%s) BOUNDS (%s)"
                  .formatted(list(directed), bounds(dice, directed));
          default -> "PARTITIONED BY HASH (%s)%s".formatted(list(keys), partitions);
        };
    return spread + sortedBy(dice, directed, columns);
  }

  static String sortedBy(Dice dice, List<Ordered> keys, List<Attribute> columns) {
    List<Ordered> order = new ArrayList<>(dice.percent(70) ? keys : List.of());
    for (Attribute column : dice.some(columns, dice.between(0, 2))) {
      if (order.stream().noneMatch(step -> step.column().equals(column))) {
        order.add(new Ordered(column, dice.direction()));
      }
    }
    return order.isEmpty() ? "" : " SORTED BY (%s)".formatted(list(order));
  }

  /**
   * Generates range bounds that equal those of other tables, refine them, or are unrelated to them.
   */
  private static String bounds(Dice dice, List<Ordered> keys) {
    Ordered first = keys.getFirst();
    Family family = first.column().family();
    DataType type = family.anyType(dice);
    List<Integer> places =
        switch (dice.between(0, 3)) {
          case 0, 1 -> List.of(3, 8);
          case 2 -> List.of(1, 3, 6, 8, 20);
          default ->
              IntStream.range(0, dice.between(1, 4)).mapToObj(_ -> dice.between(0, 25)).toList();
        };
    Map<Value, String> bounds = new TreeMap<>(first.direction()::compare);
    for (int place : places) {
      // A DECIMAL key of any scale holds a whole number exactly.
      String text = (family == Family.DECIMAL ? Family.WHOLE : family).text(place);
      boolean longer = keys.size() > 1 && dice.percent(25);
      bounds.put(
          ValueText.parse(type, text),
          longer
              ? "('%s', '%s')".formatted(text, keys.get(1).column().family().text(4))
              : "'" + text + "'");
    }
    if (dice.percent(10)) {
      bounds.put(Value.NULL, "NULL");
    }
    return list(bounds.values());
  }
}
