package io.stowage.cli.shell;

import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.sql.lexer.SqlToken;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs statements over one connection, and prints what comes back. */
public final class SqlScriptRunner {
  private static final int PAGE_ROWS = 1000;
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
  private static final Set<Integer> NUMBERS =
      Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.DOUBLE, Types.NUMERIC);

  private final BaseConnection connection;
  private final PrintWriter out;

  public SqlScriptRunner(Connection connection, PrintWriter out) throws SQLException {
    this.connection = connection.unwrap(BaseConnection.class);
    this.out = out;
  }

  /** Stops at the first statement that fails. */
  public void run(String script) throws SQLException, IOException {
    for (List<SqlToken> tokens : SqlStatementSplitter.statements(script)) {
      SqlToken first = tokens.getFirst();
      String sql = script.substring(first.start(), tokens.getLast().end());
      if (first.is("copy") && tokens.stream().anyMatch(token -> token.is("stdout"))) {
        connection.getCopyAPI().copyOut(sql, out);
        out.flush();
      } else if (IntStream.range(1, tokens.size())
          .anyMatch(i -> tokens.get(i - 1).is("from") && tokens.get(i).is("stdin"))) {
        out.println("COPY " + connection.getCopyAPI().copyIn(sql, System.in));
      } else if (first.isOneOf(QUERY_STARTS)
          && connection.getTransactionState() == TransactionState.IDLE) {
        stream(sql);
      } else {
        execute(sql);
      }
    }
  }

  /** Cancels the statement that another thread is running. */
  void cancel() {
    try {
      connection.cancelQuery();
    } catch (SQLException e) {
      out.println("Could not cancel: " + SqlErrorClassifier.describe(e));
    }
  }

  /** The driver fetches a result page by page only inside a transaction. */
  private void stream(String query) throws SQLException {
    connection.setAutoCommit(false);
    try {
      execute(query);
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  private void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(PAGE_ROWS);
      if (statement.execute(sql)) {
        print(statement.getResultSet());
      } else {
        long rows = statement.getLargeUpdateCount();
        out.println(rows > 0 ? "Done " + count(rows) : "Done");
      }
    }
  }

  private void print(ResultSet result) throws SQLException {
    ResultSetMetaData columns = result.getMetaData();
    List<ResultTablePrinter.Heading> headings = new ArrayList<>();
    for (int column = 1; column <= columns.getColumnCount(); column++) {
      headings.add(
          new ResultTablePrinter.Heading(
              columns.getColumnLabel(column), NUMBERS.contains(columns.getColumnType(column))));
    }
    ResultTablePrinter printer = new ResultTablePrinter(headings, out);
    List<List<String>> page = new ArrayList<>();
    long rows = 0;
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= headings.size(); column++) {
        row.add(Objects.requireNonNullElse(result.getString(column), ""));
      }
      page.add(row);
      if (++rows % PAGE_ROWS == 0) {
        printer.print(page);
        page.clear();
      }
    }
    printer.print(page);
    out.println(count(rows));
  }

  private static String count(long rows) {
    return rows == 1 ? "(1 row)" : "(" + rows + " rows)";
  }
}
