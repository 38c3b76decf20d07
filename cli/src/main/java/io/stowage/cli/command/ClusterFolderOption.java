package io.stowage.cli.command;

import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class ClusterFolderOption {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The local cluster's folder. Default: .stowage.")
  @Nullable Path named;

  Path path() {
    return Objects.requireNonNullElse(named, Path.of(".stowage"));
  }
}
