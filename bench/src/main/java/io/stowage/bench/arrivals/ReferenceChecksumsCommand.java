package io.stowage.bench.arrivals;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./stowage bench references}. */
@Command(
    name = "references",
    description = "Computes on DuckDB the checksums that `arrivals` needs.",
    showDefaultValues = true)
public final class ReferenceChecksumsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Where to write them.")
  Path file;

  @Option(names = "--scale", paramLabel = "X", description = "Size of the freight tables.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows and the jobs.")
  long seed = 1;

  @Option(names = "--jobs", paramLabel = "N", description = "Different jobs.")
  int jobs = 400;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where temporary files go.")
  Path scratch;

  @Override
  public Integer call() throws IOException, SQLException {
    ReferenceChecksums.compute(scale, seed, jobs, scratch).write(file);
    return 0;
  }
}
