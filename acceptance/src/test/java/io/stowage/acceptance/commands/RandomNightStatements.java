package io.stowage.acceptance.commands;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Draws statements over so few names that most of them depend on each other. Many are invalid. */
record RandomNightStatements(Random random) {
  static final List<String> SCHEMAS = List.of("public", "s1", "s2");
  static final List<String> TABLES = List.of("t0", "t1", "t2");

  /** A view reads only those before it, since PostgreSQL would accept a cycle. */
  static final List<String> VIEWS = List.of("v0", "v1");

  /** One statement, or those of a transaction. */
  List<String> job() {
    return switch (random.nextInt(12)) {
      case 0 -> List.of(random.nextInt(4) == 0 ? "RESET search_path" : "SET " + searchPath());
      case 1, 2 -> transaction();
      default -> List.of(statement());
    };
  }

  private List<String> transaction() {
    List<String> statements = new ArrayList<>(List.of("BEGIN"));
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      statements.add(
          random.nextInt(5) == 0 ? pick("SET ", "SET LOCAL ") + searchPath() : statement());
    }
    statements.add("COMMIT");
    return statements;
  }

  private String statement() {
    int number = 1 + random.nextInt(1000);
    return switch (random.nextInt(22)) {
      case 0, 1, 2 -> "CREATE TABLE %s AS SELECT %d AS k".formatted(table(), number);
      case 3 -> "CREATE TABLE %s AS %s".formatted(table(), query(VIEWS.size()));
      case 4 -> "CREATE TABLE IF NOT EXISTS %s (k int)".formatted(table());
      case 5, 6 -> "INSERT INTO %s VALUES (%d)".formatted(table(), number);
      case 7, 8, 9 -> "INSERT INTO %s %s".formatted(table(), query(VIEWS.size()));
      case 10 ->
          "INSERT INTO %s SELECT count(DISTINCT md5(i::text)) %% 997 FROM generate_series(1, %d) g (i)"
              .formatted(table(), 20_000 + number);
      case 11 -> "UPDATE %s SET k = (k * 7 + %d) %% 1009".formatted(table(), number);
      case 12 -> pick("DELETE FROM %s WHERE k %% 2 = 0", "TRUNCATE %s").formatted(table());
      case 13 ->
          "DROP TABLE "
              + pick(table(), "IF EXISTS " + pick(SCHEMAS) + "." + pick(TABLES))
              + pick("", " CASCADE");
      case 14 -> "ALTER TABLE %s RENAME TO %s".formatted(table(), pick(TABLES));
      case 15 -> {
        int from = random.nextInt(SCHEMAS.size());
        yield "ALTER TABLE %s.%s SET SCHEMA %s"
            .formatted(SCHEMAS.get(from), pick(TABLES), SCHEMAS.get((from + 1) % SCHEMAS.size()));
      }
      case 16, 17 -> {
        int view = random.nextInt(VIEWS.size());
        yield "CREATE OR REPLACE VIEW %s AS %s".formatted(qualified(VIEWS.get(view)), query(view));
      }
      case 18 -> "DROP VIEW " + qualified(pick(VIEWS)) + pick("", " CASCADE");
      case 19 -> pick("CREATE SCHEMA s1", "CREATE SCHEMA s2");
      case 20 ->
          pick(
              "ALTER SCHEMA s1 RENAME TO s2",
              "ALTER SCHEMA s2 RENAME TO s1",
              "DROP SCHEMA s1 CASCADE",
              "DROP SCHEMA s2");
      default -> "INSERT INTO %s SELECT 1 / (k %% 2) FROM %s".formatted(table(), table());
    };
  }

  /** A digest of one or two relations, so that tables stay small. */
  private String query(int views) {
    return "SELECT ((coalesce(sum(k), 0) + count(*)) %% 1009)::int AS k FROM (TABLE %s UNION ALL TABLE %s) rows_read"
        .formatted(relation(views), relation(views));
  }

  private String relation(int views) {
    return views > 0 && random.nextBoolean() ? qualified(pick(VIEWS.subList(0, views))) : table();
  }

  private String searchPath() {
    return "search_path = " + pick("public", "s1", "s1, public", "s2, s1, public");
  }

  private String table() {
    return qualified(pick(TABLES));
  }

  private String qualified(String name) {
    return random.nextBoolean() ? name : pick(SCHEMAS) + "." + name;
  }

  private String pick(String... choices) {
    return pick(List.of(choices));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
