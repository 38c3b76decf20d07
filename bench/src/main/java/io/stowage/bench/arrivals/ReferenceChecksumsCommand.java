package io.stowage.bench.arrivals;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench references}. */
@Command(
    name = "references",
    description =
        "Chooses the tables and jobs for `arrivals`, and computes their checksums on DuckDB.",
    showDefaultValues = true)
public final class ReferenceChecksumsCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "Where to write them.")
  Path file;

  @Option(
      names = "--machines",
      paramLabel = "X",
      description =
          "Instead of one set of tables, the target's mix of small, medium and large jobs for so many machines. 1000 is its full size.")
  @Nullable Double machines;

  @Option(
      names = "--duckdb-scale",
      paramLabel = "X",
      description =
          "The largest scale that DuckDB answers. `arrivals` has another planner answer for larger sets.")
  double duckDbScale = 100;

  @Option(names = "--scale", paramLabel = "X", description = "Size of the one set of tables.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows and the jobs.")
  long seed = 1;

  @Option(names = "--jobs", paramLabel = "N", description = "Its different jobs.")
  int jobs = 400;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where temporary files go.")
  Path scratch;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (scale <= 0 || jobs <= 0 || (machines != null && machines <= 0)) {
      throw new ParameterException(command.commandLine(), "The sizes must be positive.");
    }
    if (machines != null
        && Stream.of("--scale", "--jobs")
            .anyMatch(command.commandLine().getParseResult()::hasMatchedOption)) {
      throw new ParameterException(
          command.commandLine(), "--machines decides the scales and the jobs itself.");
    }
    ArrivalMix mix =
        machines == null ? ArrivalMix.oneSet(scale, seed, jobs) : ArrivalMix.target(machines, seed);
    for (FreightTableSet set : mix.distinctSets()) {
      boolean inReach = set.scale() <= duckDbScale;
      command
          .commandLine()
          .getErr()
          .printf(
              "%s, at scale %s: %s%n",
              set.schema(), set.scale(), inReach ? "asking DuckDB" : "left to another planner");
      if (inReach) {
        mix = mix.with(ReferenceAnswers.byDuckDb(set, scratch));
      }
    }
    mix.write(file);
    return 0;
  }
}
