package io.stowage.bench.scoreboard;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.TemporaryClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench scoreboard}. It exits with 0 only if every job of every line was right.
 */
@Command(
    name = "scoreboard",
    description =
        "Runs a fixed set of benchmarks, sized for an idle machine of 32 cores, and prints a row for each. --launcher names the build to measure.",
    showDefaultValues = true)
public final class ScoreboardCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;

  @Parameters(
      paramLabel = "LINE",
      showDefaultValue = Visibility.NEVER,
      description =
          "night-1, night-10, large-jobs, tpcds, capped-links, many-workers, small-beside-large, late-fault, uneven-fleet or long-job. Default: all. capped-links and many-workers need root on Linux.")
  List<String> names = new ArrayList<>();

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows and the jobs.")
  long seed = 1;

  @Option(
      names = "--set",
      paramLabel = "OPTION=VALUE",
      showDefaultValue = Visibility.NEVER,
      description =
          "Changes an option in the commands that have it, as scale=0.1, to try a line at another size. Its row says so.")
  Map<String, String> changes = new LinkedHashMap<>();

  @Option(
      names = "--reports",
      paramLabel = "FOLDER",
      description = "Keeps each command's JSON report there.")
  Optional<Path> reportsFolder = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ScoreboardLine> lines = chosenLines();
    PrintWriter out = command.commandLine().getOut();
    List<String> rows = new ArrayList<>();
    boolean allRight = true;
    try (TemporaryFolder scratch = premises.scratch()) {
      Path reports = Files.createDirectories(reportsFolder.orElse(scratch.folder()));
      for (ScoreboardLine line : lines) {
        String result;
        try {
          result = measure(line, scratch.folder(), reports) + changesTo(line);
        } catch (IOException e) {
          result = "FAILED: " + e.getMessage();
          allRight = false;
        }
        rows.add("%-18s %s".formatted(line.name(), result));
        out.println(rows.getLast());
      }
    }
    if (rows.size() > 1) {
      out.println();
      rows.forEach(out::println);
    }
    return allRight ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private NamedFigures measure(ScoreboardLine line, Path scratch, Path reportsIn)
      throws IOException, InterruptedException {
    Stopwatch clock = Stopwatch.createStarted();
    List<JsonNode> reports = new ArrayList<>();
    for (BenchmarkInvocation fixed : line.commands()) {
      BenchmarkInvocation invocation =
          fixed.replacing(changes).plus("seed", seed).plus("launcher", premises.launcher());
      command.commandLine().getErr().println(line.name() + ": " + invocation);
      Path report = reportsIn.resolve("%s-%d.json".formatted(line.name(), reports.size() + 1));
      reports.add(
          invocation.plus("scratch", scratch).run(command.root().userObject().getClass(), report));
    }
    return line.row().apply(reports).add("took_s", (double) clock.elapsed().toSeconds());
  }

  private String changesTo(ScoreboardLine line) {
    List<String> changed = changes.keySet().stream().filter(line::has).toList();
    return changed.isEmpty() ? "" : " changed=" + String.join(",", changed);
  }

  private List<ScoreboardLine> chosenLines() {
    List<String> known = ScoreboardLine.ALL.stream().map(ScoreboardLine::name).toList();
    if (!known.containsAll(names)) {
      throw new ParameterException(
          command.commandLine(), "The lines are: " + String.join(", ", known));
    }
    List<ScoreboardLine> lines =
        ScoreboardLine.ALL.stream()
            .filter(line -> names.isEmpty() || names.contains(line.name()))
            .toList();
    for (String option : changes.keySet()) {
      if (lines.stream().noneMatch(line -> line.has(option))) {
        throw new ParameterException(
            command.commandLine(), "No command of these lines has --%s.".formatted(option));
      }
    }
    return lines;
  }
}
