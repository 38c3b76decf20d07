package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.concat;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates random PARTITIONED BY, SUBPARTITIONED BY and SORTED BY clauses. */
public final class RandomLayoutClauses {
  private RandomLayoutClauses() {}

  /**
   * Generates a layout for a {@link RandomTable}. The keys come from a short list, so that tables
   * often share them.
   */
  public static String forTable(SeededRandom random, List<Field> fields) {
    List<GeneratedColumn> columns = columnsOf(fields);
    return perhapsSubpartitioned(
        random, clauses(random, usualKeys(random, columns), columns), columns);
  }

  /** Generates the column list and the clauses of an ADD LAYOUT on a {@link RandomTable}. */
  public static String forSecondLayout(SeededRandom random, List<Field> fields) {
    List<GeneratedColumn> all = columnsOf(fields);
    List<GeneratedColumn> keys = usualKeys(random, all);
    boolean storesAll = random.percent(40);
    List<GeneratedColumn> stored =
        storesAll ? all : random.shuffled(concat(keys, random.some(all, random.between(0, 4))));
    String clauses =
        Stream.generate(() -> clauses(random, keys, stored))
            .filter(drawn -> drawn.startsWith("PARTITIONED"))
            .findFirst()
            .map(drawn -> perhapsSubpartitioned(random, drawn, stored))
            .orElseThrow();
    return storesAll ? clauses : "(%s) %s".formatted(list(stored), clauses);
  }

  /** The expressions have few values or many, and follow their column's order or not. */
  private static String perhapsSubpartitioned(
      SeededRandom random, String clauses, List<GeneratedColumn> columns) {
    if (!random.percent(25)) {
      return clauses;
    }
    GeneratedColumn column = random.among(columns);
    String expression =
        switch (column.family()) {
          case WHOLE ->
              random.oneOf("%s %% 3", "%s %% 3", "%s %% 40", "%s / 8 / 8", "least(%s, 5)");
          case DATE, TIMESTAMP -> random.oneOf("date_trunc('year', %s)", "extract(dow FROM %s)");
          case TEXT -> "left(%s, 1)";
          case BOOLEAN -> "%s";
          default -> "%s IS NULL";
        };
    return clauses.replaceFirst(
        "(?= SORTED BY)|$",
        " SUBPARTITIONED BY (%s)".formatted(expression.formatted(column.name())));
  }

  private static List<GeneratedColumn> columnsOf(List<Field> fields) {
    return fields.stream()
        .map(field -> new GeneratedColumn(field.name(), TypeFamily.of(field.type())))
        .toList();
  }

  private static List<GeneratedColumn> usualKeys(
      SeededRandom random, List<GeneratedColumn> columns) {
    return random
        .oneOf("0", "0", "1", "1", "1", "2", "3", "3", "12", "12", "21", "13", "10")
        .chars()
        .mapToObj(digit -> columns.get(digit - '0'))
        .toList();
  }

  static String clauses(
      SeededRandom random, List<GeneratedColumn> keys, List<GeneratedColumn> columns) {
    List<GeneratedSortKey> directed =
        keys.stream().map(key -> new GeneratedSortKey(key, random.direction())).toList();
    String partitions =
        random.percent(35) ? "" : " PARTITIONS " + random.oneOf(1, 2, 3, 4, 6, 8, 13);
    String spread =
        switch (random.between(0, 11)) {
          case 0 -> "REPLICATED";
          case 1 -> "UNPARTITIONED" + partitions;
          case 2 -> "PARTITIONED BY RANGE (%s)%s".formatted(list(directed), partitions);
          case 3, 4, 5 ->
              "PARTITIONED BY RANGE (%s) BOUNDS (%s)"
                  .formatted(list(directed), bounds(random, directed));
          default -> "PARTITIONED BY HASH (%s)%s".formatted(list(keys), partitions);
        };
    return spread + sortedBy(random, directed, columns);
  }

  static String sortedBy(
      SeededRandom random, List<GeneratedSortKey> keys, List<GeneratedColumn> columns) {
    List<GeneratedSortKey> order = new ArrayList<>(random.percent(70) ? keys : List.of());
    for (GeneratedColumn column : random.some(columns, random.between(0, 2))) {
      if (order.stream().noneMatch(step -> step.column().equals(column))) {
        order.add(new GeneratedSortKey(column, random.direction()));
      }
    }
    return order.isEmpty() ? "" : " SORTED BY (%s)".formatted(list(order));
  }

  /**
   * Generates range bounds that equal those of other tables, refine them, or are unrelated to them.
   */
  private static String bounds(SeededRandom random, List<GeneratedSortKey> keys) {
    GeneratedSortKey first = keys.getFirst();
    TypeFamily family = first.column().family();
    DataType type = family.anyType(random);
    List<Integer> places =
        switch (random.between(0, 3)) {
          case 0, 1 -> List.of(3, 8);
          case 2 -> List.of(1, 3, 6, 8, 20);
          default ->
              IntStream.range(0, random.between(1, 4))
                  .mapToObj(_ -> random.between(0, 25))
                  .toList();
        };
    Map<Value, String> bounds = new TreeMap<>(first.direction()::compare);
    for (int place : places) {
      // A DECIMAL key of any scale holds a whole number exactly.
      String text = (family == TypeFamily.DECIMAL ? TypeFamily.WHOLE : family).text(place);
      boolean longer = keys.size() > 1 && random.percent(25);
      bounds.put(
          ValueTextFormat.parse(type, text),
          longer
              ? "('%s', '%s')".formatted(text, keys.get(1).column().family().text(4))
              : "'" + text + "'");
    }
    if (random.percent(10)) {
      bounds.put(Value.NULL, "NULL");
    }
    return list(bounds.values());
  }
}
