package io.stowage.bench.systems;

import io.stowage.bench.reference.TemporaryFolder;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that say where a temporary cluster runs. */
public final class TemporaryClusterOptions {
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

  public Path launcher() {
    return launcher;
  }

  public TemporaryFolder scratch() {
    return TemporaryFolder.in(scratch);
  }

  public LocalClusterController cluster(TemporaryFolder in) {
    return new LocalClusterController(launcher, in.folder().resolve("cluster"));
  }

  /** A cluster that someone else has started. Closing the controller leaves it running. */
  public LocalClusterController runningCluster(Path folder) {
    return new LocalClusterController(launcher, folder);
  }
}
