package io.stowage.bench.faults;

import io.stowage.bench.faults.check.FaultHistorySummary;
import io.stowage.bench.faults.check.HistoryCheckResult;
import io.stowage.bench.faults.check.HistoryChecker;
import io.stowage.bench.faults.history.FaultTestHistory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench faults check}: checks a recorded history against the promises. */
@Command(name = "check", description = "Checks a record against the promises. It needs no cluster.")
final class CheckFaultHistoryCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(paramLabel = "FOLDER", description = "The record.")
  Path folder;

  @Override
  public Integer call() throws IOException, SQLException {
    return report(
        FaultTestHistory.read(folder), Path.of(System.getProperty("java.io.tmpdir")), command);
  }

  /** Prints the verdict, and returns the exit code. */
  static int report(FaultTestHistory history, Path scratch, CommandSpec command)
      throws SQLException {
    PrintWriter out = command.commandLine().getOut();
    FaultHistorySummary.of(history).forEach(out::println);
    HistoryCheckResult result = HistoryChecker.check(history, scratch);
    result.lines().forEach(out::println);
    boolean kept = result.broken().isEmpty();
    out.printf(
        "The record in %s %s.%n",
        history.folder(),
        kept ? "keeps every promise" : "breaks " + new TreeSet<>(result.broken()));
    return kept ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
