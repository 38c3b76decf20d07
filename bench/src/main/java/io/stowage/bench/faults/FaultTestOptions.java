package io.stowage.bench.faults;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.freight.FreightWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The command-line options that all fault tests share. */
final class FaultTestOptions {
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

  FreightWorkload freight() {
    return new FreightWorkload(scale, seed);
  }

  HistoryRecorder recorder(String mode, FaultHistoryEvent.AllowedFailures allowedFailures)
      throws IOException {
    HistoryRecorder recorder =
        new HistoryRecorder(
            record.isPresent()
                ? record.get()
                : Files.createTempDirectory(Files.createDirectories(scratch), "stowage-faults"));
    recorder.add(
        new FaultHistoryEvent.Start(
            "%s; scale %s, seed %d".formatted(mode, scale, seed), allowedFailures));
    return recorder;
  }
}
