package io.stowage.bench.controlplane;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.systems.LocalClusterController;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that say where a temporary cluster runs. */
final class TemporaryClusterOptions {
  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where the cluster's files go. Name a real disk.")
  Path scratch;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:stowage.launcher:-./stowage}",
      description = "The command that starts the cluster.")
  Path launcher;

  TemporaryFolder scratch() {
    return TemporaryFolder.in(scratch);
  }

  LocalClusterController cluster(TemporaryFolder in) {
    return new LocalClusterController(launcher, in.folder().resolve("cluster"));
  }
}
