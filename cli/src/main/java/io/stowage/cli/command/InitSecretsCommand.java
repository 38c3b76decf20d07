package io.stowage.cli.command;

import io.stowage.cli.node.ClusterBootstrapPermit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stowage init}, which writes the secrets file of a new cluster. */
@Command(
    name = "init",
    description = "Makes a new cluster's identity, password and certificates, for real machines.")
public final class InitSecretsCommand extends CliSubcommand {
  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "FILE",
      description = "A file that does not exist yet.")
  Path secrets;

  @Override
  public Integer call() throws IOException {
    new ClusterBootstrapPermit(secrets).grant(Instant.now());
    out()
        .printf(
            "Wrote %s, with the password of the user admin.%nCopy it to every machine, readable by its owner only, and start all the catalog's members within a day.%n",
            secrets);
    return OK;
  }
}
