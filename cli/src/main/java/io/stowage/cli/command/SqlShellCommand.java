package io.stowage.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.cli.shell.InteractiveSqlShell;
import io.stowage.cli.shell.SqlScriptRunner;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage sql}, which runs statements or opens a shell. */
@Command(
    name = "sql",
    description = "Runs SQL: from -c, -f or a pipe until a statement fails, or else in a shell.")
public final class SqlShellCommand extends CliSubcommand {
  @Mixin ConnectionOptions target;

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "Statements to run.")
  List<String> commands = new ArrayList<>();

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "A file of them, run after any -c.")
  List<Path> files = new ArrayList<>();

  @Override
  public Integer call() throws IOException, SQLException {
    List<String> scripts = new ArrayList<>(commands);
    for (Path file : files) {
      scripts.add(Files.readString(file));
    }
    try (Connection connection = target.coordinators().connect()) {
      if (scripts.isEmpty()
          && Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()) {
        InteractiveSqlShell.run(connection);
        return OK;
      }
      if (scripts.isEmpty()) {
        scripts.add(new String(System.in.readAllBytes(), UTF_8));
      }
      SqlScriptRunner runner = new SqlScriptRunner(connection, out());
      for (String script : scripts) {
        runner.run(script);
      }
    }
    return OK;
  }
}
