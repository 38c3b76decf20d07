package io.stowage.cli.command;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.PendingUpgrade;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
          Optional<PendingUpgrade> pending = catalog.call(new CatalogQuery.ReadPendingUpgrade());
          out().printf("The cluster is at version %d.%n", catalog.topology().clusterVersion());
          pending.ifPresent(upgrade -> listColumnsInDoubt(catalog, upgrade));
          if (finalizing) {
            catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
          } else if (pending.isPresent()) {
            out()
                .println(
                    "The backup from before the upgrade keeps its files until `stowage upgrade --finalize`.");
          }
        });
    return OK;
  }

  private void listColumnsInDoubt(Catalog catalog, PendingUpgrade upgrade) {
    if (upgrade.fromVersion() == 0 || upgrade.fromVersion() > VersionFourColumns.VERSION) {
      return;
    }
    List<String> columns =
        catalog
            .allTables()
            .filter(summary -> summary.id() <= upgrade.lastObjectId())
            .flatMap(summary -> VersionFourColumns.of(summary.table()))
            .toList();
    if (!columns.isEmpty()) {
      out()
          .println(
              "The earlier release did not store every declared type. If one of these was meant, set it with ALTER TABLE ... ALTER COLUMN ... TYPE:");
      columns.forEach(column -> out().println("  " + column));
    }
  }
}
