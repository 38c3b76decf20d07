package io.stowage.acceptance.fuzz.generate;

import io.stowage.model.table.Table;

/** Statements that change some rows of a {@link RandomTable}, and mean the same in DuckDB. */
public final class RandomRowChanges {
  private RandomRowChanges() {}

  /** {@code source} names a table to take ids from, which may be the target. */
  public static String draw(SeededRandom random, Table target, String source) {
    String table = target.name();
    String some = "t.id %% %d = %d".formatted(random.oneOf(2, 5, 17, 61), random.between(0, 1));
    String ids =
        "(SELECT DISTINCT id %% %d AS id FROM %s) AS s"
            .formatted(random.oneOf(3, 20, 1000), source);
    String column = random.among(target.fields()).name();
    String set = "SET %s = %s".formatted(column, random.oneOf("NULL", "t." + column));
    return switch (random.between(0, 12)) {
      case 0, 1, 2 -> "DELETE FROM %s AS t WHERE %s".formatted(table, some);
      case 3 -> "DELETE FROM %s AS t USING %s WHERE t.id = s.id AND %s".formatted(table, ids, some);
      case 4, 5 -> "UPDATE %s AS t %s WHERE %s".formatted(table, set, some);
      case 6 -> "UPDATE %s AS t SET id = id %% 11 WHERE %s".formatted(table, some);
      case 7 -> "UPDATE %s AS t %s FROM %s WHERE t.id %% 40 = s.id".formatted(table, set, ids);
      case 8, 9, 10, 11 ->
          """
          MERGE INTO %s AS t USING %s ON t.id = s.id WHEN MATCHED AND %s THEN DELETE
          WHEN MATCHED THEN UPDATE %s WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"""
              .formatted(table, ids, some, set);
      default ->
          random.percent(20)
              ? "TRUNCATE " + table
              : "DELETE FROM %s WHERE id IS NULL".formatted(table);
    };
  }
}
