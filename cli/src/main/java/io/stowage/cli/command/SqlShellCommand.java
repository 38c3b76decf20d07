package io.stowage.cli.command;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.progress.JobProgressBar;
import io.stowage.cli.shell.InteractiveSqlShell;
import io.stowage.cli.shell.OutputFormat;
import io.stowage.cli.shell.SqlScriptRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.OptionSpec;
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
      description = "A file of them, run in its place among the other -c and -f.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "How rows are printed: table, csv or json. Default: table.")
  OutputFormat format = OutputFormat.TABLE;

  @Mixin ScriptText scriptText;

  @Mixin ProgressOption progressOption;

  @Option(names = "--csv", description = "The same as --format csv.")
  void csv(boolean chosen) {
    format = chosen ? OutputFormat.CSV : format;
  }

  @Option(names = "--json", description = "The same as --format json.")
  void json(boolean chosen) {
    format = chosen ? OutputFormat.JSON : format;
  }

  @Override
  public Integer call() throws IOException, SQLException {
    List<String> scripts = scriptsInOrder();
    CoordinatorConnector coordinators = target.coordinators();
    JobProgressBar progress = new JobProgressBar(coordinators, progressOption.line(spec));
    try (Connection connection = coordinators.connect()) {
      if (scripts.isEmpty() && ProgressOption.isTerminal()) {
        InteractiveSqlShell.run(connection, format, progress);
        return OK;
      }
      SqlScriptRunner runner = new SqlScriptRunner(connection, out(), format, progress);
      if (scripts.isEmpty()) {
        scripts.add(scriptText.readStandardInput());
        runner.noteInputRead();
      }
      for (String script : scripts) {
        runner.run(script);
      }
      runner.requireCommitted();
    }
    return OK;
  }

  private List<String> scriptsInOrder() throws IOException {
    Iterator<String> nextCommand = commands.iterator();
    Iterator<Path> nextFile = files.iterator();
    List<String> scripts = new ArrayList<>();
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      switch (option.longestName()) {
        case "--command" -> scripts.add(nextCommand.next());
        case "--file" -> scripts.add(scriptText.read(nextFile.next()));
        default -> {}
      }
    }
    return scripts;
  }
}
