package io.stowage.cli.command;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stowage upgrade}. docs/upgrades.md gives the whole procedure. */
@Command(name = "upgrade", description = "Shows the state of an upgrade, and finalizes it.")
public final class UpgradeClusterCommand extends CliSubcommand {
  @Mixin CatalogBackupRestoreCommand.CatalogAddressOptions members;

  @Option(
      names = "--finalize",
      description = "Give up the backup from before the upgrade, and the files that it keeps.")
  boolean finalizing;

  @Override
  public Integer call() throws IOException {
    members.withCatalog(
        catalog -> {
          if (finalizing) {
            catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
          }
          out().printf("The cluster is at version %d.%n", catalog.topology().clusterVersion());
          if (catalog.call(new CatalogQuery.IsUpgradePending())) {
            out()
                .println(
                    "The backup from before the upgrade keeps its files until `stowage upgrade --finalize`.");
          }
        });
    return OK;
  }
}
