package io.stowage.cli.shell;

import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.sql.lexer.SqlToken;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs statements over one connection, and prints what comes back. */
public final class SqlScriptRunner {
  private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");

  private final BaseConnection connection;
  private final PrintWriter out;
  private final JobProgressBar progress;
  private OutputFormat format;

  public SqlScriptRunner(
      Connection connection, PrintWriter out, OutputFormat format, JobProgressBar progress)
      throws SQLException {
    this.format = format;
    this.progress = progress;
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
        report("COPY " + connection.getCopyAPI().copyIn(sql, System.in));
      } else if (first.isOneOf(QUERY_STARTS)
          && connection.getTransactionState() == TransactionState.IDLE) {
        stream(sql);
      } else {
        execute(sql);
      }
    }
  }

  void setFormat(OutputFormat chosen) {
    format = chosen;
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
  private void stream(String query) throws SQLException, IOException {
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

  private void execute(String sql) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(OutputFormat.PAGE_ROWS);
      if (progress.follow(sql, () -> statement.execute(sql))) {
        format.print(statement.getResultSet(), out);
      } else {
        long rows = statement.getLargeUpdateCount();
        report(rows > 0 ? "Done " + OutputFormat.count(rows) : "Done");
      }
    }
  }

  /** CSV and JSON are read by programs, so nothing but rows is printed beside them. */
  private void report(String outcome) {
    if (format == OutputFormat.TABLE) {
      out.println(outcome);
    }
  }
}
