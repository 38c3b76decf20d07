package io.stowage.bench.faults;

import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.freight.Freight;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The command-line options that all fault tests share. */
final class Setting {
  @Option(names = "--scale", paramLabel = "X", description = "Size of the freight tables.")
  double scale = 0.005;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the rows, the jobs and the faults.")
  long seed = 1;

  @Option(
      names = "--record",
      paramLabel = "FOLDER",
      description =
          "Where the record and the nodes' logs go. Default: a new folder under --scratch.")
  Optional<Path> record = Optional.empty();

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where temporary files go, the local cluster's too.")
  Path scratch;

  Freight freight() {
    return new Freight(scale, seed);
  }

  Recorder recorder(String mode, Event.Leeway leeway) throws IOException {
    Recorder recorder =
        new Recorder(
            record.isPresent()
                ? record.get()
                : Files.createTempDirectory(Files.createDirectories(scratch), "stowage-faults"));
    recorder.add(new Event.Start("%s; scale %s, seed %d".formatted(mode, scale, seed), leeway));
    return recorder;
  }
}
