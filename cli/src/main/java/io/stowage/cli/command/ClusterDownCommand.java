package io.stowage.cli.command;

import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.local.LocalClusterStopper;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code stowage down}, which stops a local cluster. */
@Command(name = "down", description = "Stops every node of a local cluster. The data stays.")
public final class ClusterDownCommand extends CliSubcommand {
  @Mixin ClusterFolderOption folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int stopped = LocalClusterStopper.run(LocalClusterFolder.existing(folder.path()));
    out().printf("Stopped %d nodes. The data stays in %s.%n", stopped, folder.path());
    return OK;
  }
}
