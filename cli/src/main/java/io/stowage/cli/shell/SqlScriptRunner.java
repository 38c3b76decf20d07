package io.stowage.cli.shell;

import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs statements over one connection, and prints what comes back. */
public final class SqlScriptRunner {
  private final BaseConnection connection;
  private final PrintWriter out;
  private final JobProgressBar progress;
  private final Map<String, SqlStatement> prepared = new HashMap<>();
  private boolean hasReadInput;
  private boolean hasUncommittedWrites;
  private OutputFormat format;

  public SqlScriptRunner(
      Connection connection, PrintWriter out, OutputFormat format, JobProgressBar progress)
      throws SQLException {
    this.format = format;
    this.progress = progress;
    this.connection = connection.unwrap(BaseConnection.class);
    this.out = out;
  }

  /** Stops at the first statement that fails, or whose output cannot be written. */
  public void run(String script) throws SQLException, IOException {
    for (List<SqlToken> tokens : SqlStatementSplitter.statements(script)) {
      try {
        runStatement(script.substring(tokens.getFirst().start(), tokens.getLast().end()));
      } catch (SQLException e) {
        if (!SqlErrorClassifier.leavesOutcomeUnknown(e)) {
          throw e;
        }
        throw new SQLException(
            "the statement's outcome is unknown: " + SqlErrorClassifier.messageOf(e),
            e.getSQLState(),
            e);
      }
      if (out.checkError()) {
        throw new IOException("the output could not be written, so no further statement was run");
      }
    }
  }

  private void runStatement(String sql) throws SQLException, IOException {
    SqlStatement statement = parse(sql);
    switch (statement) {
      case SqlStatement.CopyOut copy
          when copy.options().format() == CopyOptions.Format.BINARY
              || copy.options().format() == CopyOptions.Format.BLOCKS ->
          copyBytesOut(sql);
      case SqlStatement.CopyOut _ -> connection.getCopyAPI().copyOut(sql, out);
      case SqlStatement.CopyIn _, SqlStatement.CreateTableFrom _ ->
          report("COPY " + connection.getCopyAPI().copyIn(sql, takeInput()));
      case SqlStatement.Select _ when connection.getTransactionState() == TransactionState.IDLE ->
          stream(sql);
      default -> execute(sql);
    }
    hasUncommittedWrites =
        connection.getTransactionState() != TransactionState.IDLE
            && (hasUncommittedWrites || writes(statement));
    if (statement instanceof SqlStatement.OnConnection(_, ConnectionCommand.Prepare prepare)) {
      prepared.put(prepare.name(), prepare.statement());
    }
  }

  private void copyBytesOut(String sql) throws SQLException, IOException {
    out.flush();
    connection.getCopyAPI().copyOut(sql, System.out);
    if (System.out.checkError()) {
      throw new IOException("the output could not be written");
    }
  }

  /** Says that the script itself has come from standard input. */
  public void noteInputRead() {
    hasReadInput = true;
  }

  private boolean writes(SqlStatement statement) {
    SqlStatement run =
        statement instanceof SqlStatement.OnConnection(_, ConnectionCommand.Execute(String name, _))
            ? prepared.getOrDefault(name, statement)
            : statement;
    return !run.changes().isEmpty();
  }

  /** A COPY reads a file or pipe to its end, so a second one would find no rows. */
  private InputStream takeInput() {
    if (hasReadInput
        && Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the script or an earlier COPY has read all of standard input; give each COPY a command of its own, with -c");
    }
    hasReadInput = true;
    return System.in;
  }

  /** Call it after the last script. Closing the connection undoes what is not committed. */
  public void requireCommitted() {
    if (hasUncommittedWrites) {
      throw new StowageException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "the last BEGIN has no COMMIT, so its transaction was rolled back");
    }
  }

  /** What cannot be parsed is sent all the same, since its error must end an open transaction. */
  private static SqlStatement parse(String sql) {
    try {
      return StatementParser.parseLazily(sql).getFirst();
    } catch (StowageException _) {
      return new SqlStatement.Empty(sql);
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

  /**
   * The driver fetches a result page by page only inside a transaction. A job key that the query
   * has left alone is set again, since the script has no COMMIT between that key and its work.
   */
  private void stream(String query) throws SQLException, IOException {
    Optional<String> unusedKey;
    connection.setAutoCommit(false);
    try {
      execute(query);
      unusedKey = unusedKey();
      // A query may have called set_config.
      connection.commit();
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
    if (unusedKey.isPresent()) {
      connection.execSQLUpdate("SET job_key = '" + connection.escapeString(unusedKey.get()) + "'");
    }
  }

  /** That of a declared batch outlasts a COMMIT, and setting it again would restart the batch. */
  private Optional<String> unusedKey() throws SQLException {
    String key = setting("job_key");
    return key.isEmpty() || setting("job_key_scope").equals("batch")
        ? Optional.empty()
        : Optional.of(key);
  }

  private String setting(String name) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet shown = statement.executeQuery("SHOW " + name)) {
      return shown.next() ? shown.getString(1) : "";
    }
  }

  private void execute(String sql) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(OutputFormat.PAGE_ROWS);
      boolean hasRows = progress.follow(sql, () -> statement.execute(sql));
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        System.err.println("Notice: " + notice.getMessage());
      }
      if (hasRows) {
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
