package io.stowage.bench.control;

import io.stowage.bench.reference.Scratch;
import io.stowage.bench.systems.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that say where a temporary cluster runs. */
final class Premises {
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

  Scratch scratch() {
    return Scratch.in(scratch);
  }

  LocalCluster cluster(Scratch in) {
    return new LocalCluster(launcher, in.folder().resolve("cluster"));
  }
}
