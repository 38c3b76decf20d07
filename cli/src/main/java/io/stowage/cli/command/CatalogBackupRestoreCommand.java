package io.stowage.cli.command;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.node.ClusterBootstrapPermit;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code stowage catalog}, which backs the catalog up and restores it. docs/catalog.md gives the
 * whole procedure.
 */
@Command(name = "catalog", description = "Backs the catalog up, and restores it.")
public final class CatalogBackupRestoreCommand {
  @Spec CommandSpec spec;

  /** The options that name a catalog: a local cluster's, or one on real machines. */
  static final class CatalogAddressOptions {
    @Mixin ClusterFolderOption folder;

    @Option(
        names = "--seeds",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "All its members, instead of --dir.")
    @Nullable List<NodeAddress> seeds;

    @Option(names = "--secrets", paramLabel = "FILE", description = "Goes with --seeds.")
    @Nullable Path secrets;

    List<NodeAddress> seeds() throws IOException {
      return seeds == null ? firstLocal().seeds() : seeds;
    }

    Path secrets() throws IOException {
      return secrets == null ? firstLocal().secrets() : secrets;
    }

    NodeLaunchSpec firstLocal() throws IOException {
      return LocalClusterFolder.existing(folder.path()).nodes().getFirst();
    }

    void withCatalog(Consumer<RemoteCatalog> request) throws IOException {
      try (RpcTransport transport = new RpcTransport(ClusterSecrets.read(secrets()))) {
        request.accept(new RemoteCatalog(transport, seeds()));
      }
    }
  }

  @Command(description = "Writes the catalog to a file, while jobs run. It holds no table data.")
  void backup(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              description = "Keep it beside other backups, until it is released by this name.")
          Optional<String> name,
      @Mixin CatalogAddressOptions catalogOptions)
      throws IOException {
    catalogOptions.withCatalog(
        catalog -> {
          String files =
              catalog.backUp(file.toAbsolutePath(), name)
                  ? name.map(
                          "Workers keep its tables' files until `stowage catalog release --name %s`."
                              ::formatted)
                      .orElse(
                          "Workers keep its tables' files until the next backup, or `stowage catalog release`.")
                  : "Its tables' files are not kept for it. That takes a catalog that answers.";
          spec.commandLine().getOut().printf("Wrote %s.%n%s%n", file, files);
        });
  }

  @Command(description = "Lets workers delete the files that are kept only for the latest backup.")
  void release(
      @Option(
              names = "--name",
              paramLabel = "NAME",
              description = "The backup of this name instead, as in system.backups.")
          Optional<String> name,
      @Mixin CatalogAddressOptions catalogOptions)
      throws IOException {
    if (name.isPresent()) {
      catalogOptions.withCatalog(catalog -> releaseNamed(catalog, name.get()));
      return;
    }
    catalogOptions.withCatalog(
        catalog -> catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty())));
    spec.commandLine()
        .getOut()
        .println(
            "Released. Take a new backup: the last one may now lose tables that change or are compacted.");
  }

  @Command(
      description =
          "Restores a backup into the first member's folder. First stop all the members, and move their folders away.")
  void restore(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--data",
              paramLabel = "FOLDER",
              description = "The data folder of the first member in --seeds.")
          @Nullable Path data,
      @Mixin CatalogAddressOptions catalogOptions)
      throws IOException {
    NodeAddress first = catalogOptions.seeds().getFirst();
    CatalogServer.restore(
        file,
        new CatalogConfig(
            first.toString(),
            first.host(),
            first,
            first,
            catalogOptions.seeds(),
            data == null ? catalogOptions.firstLocal().data() : data,
            ClusterSecrets.read(catalogOptions.secrets()),
            true));
    new ClusterBootstrapPermit(catalogOptions.secrets()).renew(Instant.now());
    spec.commandLine()
        .getOut()
        .printf(
            "Restored. Give every member the renewed %s, start them all, check system.tables, and then run `stowage catalog resume`.%n",
            catalogOptions.secrets());
  }

  @Command(description = "Lets workers delete files again, which a restore suspends.")
  void resume(@Mixin CatalogAddressOptions catalogOptions) throws IOException {
    catalogOptions.withCatalog(
        catalog -> catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false)));
    spec.commandLine()
        .getOut()
        .println("Workers now delete the files that the catalog does not know.");
  }

  private void releaseNamed(RemoteCatalog catalog, String name) {
    if (catalog.call(new CatalogQuery.ListBackups()).stream()
        .noneMatch(backup -> backup.name().equals(Optional.of(name)))) {
      throw new StowageException(
          SqlState.UNDEFINED_OBJECT,
          "no backup is named \"%s\"; see system.backups".formatted(name));
    }
    catalog.call(new ReplicaCatalogCommand.ReleaseNamedBackup(name));
    spec.commandLine().getOut().printf("Released %s, which is no longer safe to restore.%n", name);
  }
}
