package io.stowage.cli.shell;

import com.google.common.base.Splitter;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/**
 * Reads statements from a terminal, with editing, history and completion. Ctrl-C cancels the one
 * that runs.
 */
public final class InteractiveSqlShell {
  private static final Set<String> QUIT_COMMANDS = Set.of("\\q", "quit", "exit");
  private static final Pattern MAY_HOLD_A_SECRET =
      Pattern.compile("(?i)password|secret|\\blocation\\b.*\\bwith\\b", Pattern.DOTALL);
  private static final String HELP =
      """
      End a statement with a semicolon. Tab completes a word, and Ctrl-C cancels a statement.
        \\dt                       lists the tables
        \\d TABLE                  lists a table's columns
        \\format table|csv|json    chooses how rows are printed
        \\q                        leaves""";

  private final Connection connection;
  private final PrintWriter out;
  private final SqlScriptRunner runner;

  private InteractiveSqlShell(Connection connection, PrintWriter out, SqlScriptRunner runner) {
    this.connection = connection;
    this.out = out;
    this.runner = runner;
  }

  public static void run(Connection connection, OutputFormat format, JobProgressBar progress)
      throws IOException, SQLException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      SqlScriptRunner runner = new SqlScriptRunner(connection, terminal.writer(), format, progress);
      terminal.handle(Terminal.Signal.INT, _ -> runner.cancel());
      InteractiveSqlShell shell = new InteractiveSqlShell(connection, terminal.writer(), runner);
      LineReader reader = lineReader(terminal, connection);
      terminal.writer().println(HELP);
      for (String line = read(reader); !QUIT_COMMANDS.contains(line); line = read(reader)) {
        shell.runAndReport(line);
      }
    }
  }

  private static LineReader lineReader(Terminal terminal, Connection connection) {
    return LineReaderBuilder.builder()
        .terminal(terminal)
        .parser(new SqlLineParser())
        .completer(new SqlCompleter(connection))
        .history(
            new DefaultHistory() {
              @Override
              public void add(Instant time, String line) {
                if (!MAY_HOLD_A_SECRET.matcher(line).find()) {
                  super.add(time, line);
                }
              }
            })
        .variable(LineReader.HISTORY_FILE, historyFile())
        .variable(LineReader.SECONDARY_PROMPT_PATTERN, "    ...> ")
        .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
        .build();
  }

  /** Statements hold values of rows, so only their sender may read them. */
  private static Path historyFile() {
    Path file =
        Path.of(
            Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home")),
            ".stowage_history");
    try {
      OwnerOnlyFiles.keptFile(file);
    } catch (IOException _) {
      // The shell works without a history, as when there is no home folder.
    }
    return file;
  }

  private static String read(LineReader reader) {
    try {
      return reader.readLine("stowage> ").strip();
    } catch (UserInterruptException _) {
      return "";
    } catch (EndOfFileException _) {
      return "quit";
    }
  }

  private void runAndReport(String line) throws IOException, SQLException {
    try {
      if (SqlLineParser.isShellCommand(line)) {
        runShellCommand(
            Splitter.on(' ').omitEmptyStrings().limit(2).splitToList(line.replaceFirst(";$", "")));
      } else {
        runner.run(line);
      }
    } catch (StowageException e) {
      out.println("ERROR: " + e.getMessage());
    } catch (SQLException e) {
      if (connection.isClosed()) {
        throw e;
      }
      out.println("ERROR: " + SqlErrorClassifier.describe(e));
    }
  }

  private void runShellCommand(List<String> words) throws IOException, SQLException {
    String argument = words.size() > 1 ? words.getLast() : "";
    switch (words.getFirst() + (argument.isEmpty() ? "" : " ...")) {
      case "\\d", "\\dt" ->
          runner.run("SELECT name, layout, row_count, bytes FROM system.tables ORDER BY name");
      case "\\d ..." ->
          new ResultTablePrinter(
                  List.of(
                      new ResultTablePrinter.Heading("column", false),
                      new ResultTablePrinter.Heading("type", false)),
                  out)
              .print(SqlCompleter.columnsOf(connection, argument));
      case "\\format ..." ->
          Stream.of(OutputFormat.values())
              .filter(format -> format.name().equalsIgnoreCase(argument))
              .findAny()
              .ifPresentOrElse(runner::setFormat, () -> out.println(HELP));
      default -> out.println(HELP);
    }
  }
}
