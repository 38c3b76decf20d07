package io.stowage.acceptance.sqlfuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.PostgresServer;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.acceptance.sqlfuzz.database.ReferenceDatabase;
import io.stowage.acceptance.sqlfuzz.generate.QueryFeatureProfile;
import io.stowage.acceptance.sqlfuzz.generate.RandomSqlQuery;
import io.stowage.acceptance.sqlfuzz.generate.SqlFeature;
import io.stowage.acceptance.sqlfuzz.generate.TinyRandomTable;
import io.stowage.model.error.SqlState;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Gives the SQL fuzzer's queries to the interpreter that answers queries of pg_catalog. Its tables
 * are passed as WITH queries, beside one that reads a catalog and so decides where the query runs.
 */
class CatalogInterpreterFuzzTest {
  private static final int SEEDS = Integer.getInteger("seeds", 6);
  private static final int QUERIES_PER_SEED = 100;

  @Test
  void randomQueriesMeanWhatTheyMeanInPostgreSql() throws Exception {
    List<String> failures = new ArrayList<>();
    int answered = 0;
    try (PostgresServer server = new PostgresServer(PostgresServer.requirePrograms());
        InProcessCluster stowage = new InProcessCluster(1)) {
      stowage.run("SELECT 1");
      stowage.set("TimeZone", RandomSqlQuery.TIME_ZONE);
      for (int seed = 0; seed < SEEDS; seed++) {
        try (ReferenceDatabase postgres = server.connect()) {
          postgres.define(List.of("SET TIME ZONE '%s'".formatted(RandomSqlQuery.TIME_ZONE)));
          answered += compare(RecordedChoices.random(seed), postgres, stowage, failures);
        }
      }
    }

    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)).limit(5))
        .isEmpty();
    assertThat(answered).isGreaterThan(SEEDS * QUERIES_PER_SEED / 3);
  }

  /** Returns how many queries were answered and not refused. */
  private static int compare(
      RecordedChoices choices,
      ReferenceDatabase postgres,
      InProcessCluster stowage,
      List<String> failures)
      throws SQLException {
    List<TinyRandomTable> tables =
        Stream.of("t1", "t2", "t3").map(name -> new TinyRandomTable(name, choices)).toList();
    StringJoiner with = new StringJoiner(", ", "WITH catalog AS (TABLE pg_am), ", " ");
    for (TinyRandomTable table : tables) {
      postgres.define(table.plainDefinition());
      with.add(asWithQuery(table.name(), postgres));
    }
    int answered = 0;
    for (int number = 0; number < QUERIES_PER_SEED; number++) {
      RandomSqlQuery query =
          RandomSqlQuery.draw(choices.fork(), QueryFeatureProfile.draw(choices), tables);
      if (query.features().contains(SqlFeature.NESTED_DATA)
          || query.sql().matches("(?s).*(ARRAY\\[|(integer|text)\\[]|(array|jsonb)_agg).*")) {
        // Queries of the catalogs have only those functions of arrays that clients use.
        number--;
        continue;
      }
      QueryAnswer expected = postgres.ask(query.sql());
      QueryAnswer actual = stowage.run(with + "SELECT * FROM (" + query.sql() + ") q").answer();
      boolean refused =
          actual instanceof QueryAnswer.Failure failure
              && failure.code().equals(SqlState.FEATURE_NOT_SUPPORTED.code());
      if (expected instanceof QueryAnswer.Rows rows && !refused) {
        answered++;
        if (!query.allowsEither(rows, actual)) {
          failures.add(
              "%s%nPostgreSQL: %s%nStowage: %s%n".formatted(query.sql(), expected, actual));
        }
      }
    }
    return answered;
  }

  /** A first row of typed NULLs gives the columns their types, and is then skipped. */
  private static String asWithQuery(String table, ReferenceDatabase postgres) throws SQLException {
    try (Statement statement = postgres.connection().createStatement();
        ResultSet result = statement.executeQuery("TABLE " + table)) {
      ResultSetMetaData columns = result.getMetaData();
      StringJoiner query = new StringJoiner(", ", table + " AS (SELECT ", "");
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        String type = columns.getColumnTypeName(i);
        String size =
            type.equals("numeric") && columns.getPrecision(i) > 0
                ? "(%d,%d)".formatted(columns.getPrecision(i), columns.getScale(i))
                : type.equals("bpchar") ? "(%d)".formatted(columns.getPrecision(i)) : "";
        query.add("NULL::" + type + size + " AS " + columns.getColumnName(i));
      }
      StringBuilder rows = new StringBuilder(query.toString());
      while (result.next()) {
        StringJoiner row = new StringJoiner(", ", " UNION ALL SELECT ", "");
        for (int i = 1; i <= columns.getColumnCount(); i++) {
          row.add(result.getString(i) == null ? "NULL" : "$$" + result.getString(i) + "$$");
        }
        rows.append(row);
      }
      return rows + " OFFSET 1)";
    }
  }
}
