package io.stowage.acceptance.fuzz.generate;

import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.concat;
import static io.stowage.acceptance.fuzz.generate.GeneratedRelation.list;

import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A statement, and the query whose rows it must return or write.
 *
 * @param ordered whether those rows must come in the query's order
 * @param target the table that it writes
 */
public record RandomJob(String statement, String query, boolean ordered, Optional<String> target) {
  private static final int MOST_OPERATORS = 25;

  /**
   * Draws a job over some of these tables.
   *
   * @param name for a table that it creates
   * @param counter counts a query's rows, so that no join runs away
   */
  public static RandomJob draw(
      SeededRandom random, List<Table> tables, String name, ToLongFunction<String> counter) {
    RandomQueryBuilder queries = new RandomQueryBuilder(random, tables, counter);
    GeneratedRelation rows =
        queries.draw(random.between(2, random.oneOf(5, 8, 12, MOST_OPERATORS)));
    int choice = random.between(0, 9);
    if (choice == 0) {
      Table table = random.among(tables);
      String query = queries.text(fitting(random, rows, table));
      return new RandomJob(
          "INSERT INTO %s %s".formatted(table.name(), query),
          query,
          false,
          Optional.of(table.name()));
    }
    boolean ordered = choice == 1 || choice >= 8;
    String query =
        queries.text(ordered ? sorted(random, rows) : rows.keeping(rows.columns()).sql());
    if (choice >= 6) {
      return new RandomJob(query, query, ordered, Optional.empty());
    }
    String layout =
        switch (choice) {
          case 2 -> RandomLayoutClauses.clauses(random, rows.keys(random), rows.columns());
          case 3 ->
              random.percent(50)
                  ? RandomLayoutClauses.sortedBy(random, rows.order(random), rows.columns())
                  : "";
          default -> "";
        };
    return new RandomJob(
        "CREATE TABLE %s %s AS %s".formatted(name, layout, query),
        query,
        ordered,
        Optional.of(name));
  }

  private static String sorted(SeededRandom random, GeneratedRelation rows) {
    List<GeneratedSortKey> order = rows.order(random);
    List<GeneratedColumn> keys = order.stream().map(GeneratedSortKey::column).toList();
    GeneratedRelation narrow =
        rows.keeping(concat(keys, random.some(rows.columns(), random.oneOf(0, 0, 1, 5))));
    List<GeneratedColumn> shown =
        random.percent(85) ? narrow.columns() : narrow.columns().reversed().subList(0, 1);
    return "%s ORDER BY %s".formatted(rows.keeping(shown).sql(), list(narrow.total(order)));
  }

  /** A value for each of a table's fields, small enough for its type. */
  private static String fitting(SeededRandom random, GeneratedRelation rows, Table table) {
    List<String> values = new ArrayList<>();
    for (Field field : table.fields()) {
      TypeFamily family = TypeFamily.of(field.type());
      List<GeneratedColumn> keys =
          rows.keys(random).stream().filter(key -> key.family() == family).toList();
      List<GeneratedColumn> sources = keys.isEmpty() ? rows.columnsOf(family) : keys;
      String value = sources.isEmpty() ? "NULL" : random.among(sources).name();
      boolean narrows =
          family == TypeFamily.DECIMAL
              || (family == TypeFamily.WHOLE && !field.type().equals(DataType.BIGINT));
      boolean fits =
          family != TypeFamily.DECIMAL
              || field.type().equals(NumericType.PLAIN)
              || field.type().precision() - field.type().scale() >= 4;
      values.add(
          "CAST(%s AS %s)"
              .formatted(
                  !fits ? "NULL" : narrows && !sources.isEmpty() ? value + " % 1000" : value,
                  field.type()));
    }
    return "SELECT %s FROM %s".formatted(list(values), rows.from());
  }
}
