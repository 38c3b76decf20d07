package io.stowage.bench.scheduling;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.TemporaryClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that the benchmarks of scheduling share, and the way in which they report. */
final class OneCoreClusterOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Mixin TemporaryClusterOptions premises;

  @Option(names = "--workers", paramLabel = "N", description = "Workers, of one core each.")
  int workers = 4;

  @Option(
      names = "--workers-per-core",
      paramLabel = "N",
      description = "Workers that share a core.")
  int workersPerCore = 1;

  @Option(names = "--worker-memory", paramLabel = "SIZE", description = "Memory of each.")
  String workerMemory = "2g";

  @Option(names = "--scale", paramLabel = "X", description = "Size of the long jobs.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the jobs' constants.")
  long seed = 1;

  @Option(
      names = "--no-pin",
      description =
          "Lets the workers run on any core. Use it where other programs keep the cores busy, or off Linux.")
  boolean noPin;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the figures as JSON.")
  @Nullable Path json;

  void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }

  void progress(String line) {
    command.commandLine().getErr().println(line);
  }

  /** Prints the problems and then the figures, and returns the exit code. */
  int report(NamedFigures figures, List<String> problems) throws IOException {
    figures.add("wrong_or_failed", problems.size());
    problems.forEach(command.commandLine().getOut()::println);
    command.commandLine().getOut().println(command.name() + " " + figures);
    if (json != null) {
      new ObjectMapper().writeValue(json.toFile(), figures);
    }
    return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
