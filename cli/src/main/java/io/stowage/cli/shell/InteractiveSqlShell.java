package io.stowage.cli.shell;

import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from a terminal, with editing and history. Ctrl-C cancels the one that runs. */
public final class InteractiveSqlShell {
  private static final Set<String> QUIT_COMMANDS = Set.of("\\q", "quit", "exit");

  private InteractiveSqlShell() {}

  public static void run(Connection connection) throws IOException, SQLException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      SqlScriptRunner runner = new SqlScriptRunner(connection, terminal.writer());
      terminal.handle(Terminal.Signal.INT, _ -> runner.cancel());
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .variable(
                  LineReader.HISTORY_FILE,
                  Path.of(System.getProperty("user.home"), ".stowage_history"))
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .build();
      terminal
          .writer()
          .println("End a statement with a semicolon. Ctrl-C cancels it, and \\q leaves.");
      for (Optional<String> script = read(reader); script.isPresent(); script = read(reader)) {
        try {
          runner.run(script.get());
        } catch (StowageException e) {
          terminal.writer().println("ERROR: " + e.getMessage());
        } catch (SQLException e) {
          if (connection.isClosed()) {
            throw e;
          }
          terminal.writer().println("ERROR: " + SqlErrorClassifier.describe(e));
        }
      }
    }
  }

  /** Lines up to one that ends a statement, or nothing if the user leaves. */
  private static Optional<String> read(LineReader reader) {
    try {
      String first = reader.readLine("stowage> ");
      if (QUIT_COMMANDS.contains(first.strip())) {
        return Optional.empty();
      }
      StringBuilder script = new StringBuilder(first);
      while (!SqlStatementSplitter.isComplete(script.toString())) {
        script.append('\n').append(reader.readLine("    ...> "));
      }
      return Optional.of(script.toString());
    } catch (UserInterruptException _) {
      return Optional.of("");
    } catch (EndOfFileException _) {
      return Optional.empty();
    }
  }
}
