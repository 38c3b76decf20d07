package io.stowage.cli.command;

import io.stowage.cli.local.ClusterFolder;
import io.stowage.cli.local.Shutdown;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code stowage down}, which stops a local cluster. */
@Command(name = "down", description = "Stops every node of a local cluster. The data stays.")
public final class Down extends Subcommand {
  @Mixin Folder folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int stopped = Shutdown.run(ClusterFolder.existing(folder.path()));
    out().printf("Stopped %d nodes. The data stays in %s.%n", stopped, folder.path());
    return OK;
  }
}
