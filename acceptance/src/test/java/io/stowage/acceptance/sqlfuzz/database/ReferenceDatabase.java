package io.stowage.acceptance.sqlfuzz.database;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * A connection to PostgreSQL or DuckDB. Its tables are temporary, so other connections do not see
 * them.
 */
public record ReferenceDatabase(Connection connection) implements AutoCloseable {
  public void define(List<String> statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql.replace("CREATE TABLE", "CREATE TEMPORARY TABLE"));
      }
    }
  }

  public QueryAnswer ask(String sql) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      int width = result.getMetaData().getColumnCount();
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= width; column++) {
          row.add(cell(result, column));
        }
        rows.add(row.toString());
      }
      return new QueryAnswer.Rows(rows);
    } catch (SQLException e) {
      return QueryAnswer.Failure.of(e);
    }
  }

  /** Runs a statement that changes rows. Its answer is one row, with the number of those. */
  public QueryAnswer change(String sql) {
    try (Statement statement = connection.createStatement()) {
      return new QueryAnswer.Rows(List.of(String.valueOf(statement.executeUpdate(sql))));
    } catch (SQLException e) {
      return QueryAnswer.Failure.of(e);
    }
  }

  /** Asks in a transaction of its own that starts with another statement, such as a SET LOCAL. */
  public QueryAnswer askAfter(String preparation, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; " + preparation);
      QueryAnswer answer = ask(sql);
      statement.execute("ROLLBACK");
      return answer;
    } catch (SQLException e) {
      return QueryAnswer.Failure.of(e);
    }
  }

  /** The database's own text, since the driver's objects print times and long doubles otherwise. */
  private static String cell(ResultSet result, int column) throws SQLException {
    Object value = result.getObject(column);
    if (value instanceof Boolean truth) {
      return QueryAnswer.cell(truth ? "t" : "f", false, false);
    }
    return QueryAnswer.cell(
        result.getString(column),
        value instanceof Number,
        value instanceof Double || value instanceof Float);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
