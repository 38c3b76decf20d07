package io.stowage.cli.command;

import io.stowage.catalog.client.ClusterUpgradeStatus;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage upgrade}. docs/upgrades.md gives the whole procedure. */
@Command(
    name = "upgrade",
    description = "Shows which release each node runs, and finalizes a rolling upgrade.")
public final class UpgradeClusterCommand extends CliSubcommand {
  @Mixin CatalogBackupRestoreCommand.CatalogAddressOptions members;

  @Option(
      names = "--finalize",
      description =
          "Raise the cluster's version, once every node runs the new release. There is no way back.")
  boolean finalizing;

  // On, it lets an upgrade finish without a node that is down; there is no gain to measure. It is
  // off because that node is then refused until it has the new release, and finalizing cannot be
  // undone. Turn it on when the node is gone for good. No journal entry covers this switch;
  // journal/versions.md describes finalizing.
  @Option(
      names = "--ignore-down",
      description = "Finalize even if nodes that are down have not been upgraded.")
  boolean ignoreDown;

  @Override
  public Integer call() throws IOException {
    members.withCatalog(
        catalog -> {
          ClusterUpgradeStatus upgrade = ClusterUpgradeStatus.read(catalog);
          if (finalizing) {
            out()
                .printf("The cluster is at version %d.%n", upgrade.finalizeAt(catalog, ignoreDown));
          } else {
            show(upgrade);
          }
        });
    return OK;
  }

  private void show(ClusterUpgradeStatus upgrade) {
    for (ClusterUpgradeStatus.NodeRelease node : upgrade.nodes()) {
      out()
          .printf(
              "%-20s %-5s %s%n",
              node.name(),
              node.up() ? "up" : "down",
              node.release().map(SoftwareRelease::toString).orElse("unknown"));
    }
    out().printf("The cluster is at version %d.%n", upgrade.clusterVersion());
    if (upgrade.target() > upgrade.clusterVersion()) {
      out()
          .printf(
              "Nodes still to be upgraded before --finalize can raise it to %d: %d.%n",
              upgrade.target(), upgrade.behind().size());
    }
  }
}
