package io.stowage.cli.command;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.local.LocalClusterFolder;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the cluster for a client, local or remote. */
final class ConnectionOptions {
  @Mixin ClusterFolderOption folder;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description =
          "Coordinators of a remote cluster. Default: STOWAGE_URL, unless --dir is given.")
  @Nullable List<URI> urls;

  CoordinatorConnector coordinators() throws IOException {
    if (urls != null) {
      return new CoordinatorConnector(urls);
    }
    String remote = System.getenv().getOrDefault("STOWAGE_URL", "");
    return new CoordinatorConnector(
        folder.named != null || remote.isBlank()
            ? LocalClusterFolder.existing(folder.path()).urlsForCommands()
            : Stream.of(remote.split(",")).map(URI::create).toList());
  }
}
