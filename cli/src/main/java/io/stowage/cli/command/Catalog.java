package io.stowage.cli.command;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.server.CatalogConfig;
import io.stowage.catalog.server.CatalogServer;
import io.stowage.cli.local.ClusterFolder;
import io.stowage.cli.node.Founding;
import io.stowage.cli.node.NodeSpec;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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
public final class Catalog {
  @Spec CommandSpec spec;

  /** The options that name a catalog: a local cluster's, or one on real machines. */
  static final class Members {
    @Mixin Folder folder;

    @Option(
        names = "--seeds",
        split = ",",
        paramLabel = "HOST:PORT",
        description = "All its members, instead of --dir.")
    @Nullable List<Address> seeds;

    @Option(names = "--secrets", paramLabel = "FILE", description = "Goes with --seeds.")
    @Nullable Path secrets;

    List<Address> seeds() throws IOException {
      return seeds == null ? firstLocal().seeds() : seeds;
    }

    Path secrets() throws IOException {
      return secrets == null ? firstLocal().secrets() : secrets;
    }

    NodeSpec firstLocal() throws IOException {
      return ClusterFolder.existing(folder.path()).nodes().getFirst();
    }

    void ask(Consumer<RemoteCatalog> request) throws IOException {
      try (Transport transport = new Transport(Secrets.read(secrets()))) {
        request.accept(new RemoteCatalog(transport, seeds()));
      }
    }
  }

  @Command(description = "Writes the catalog to a file, while jobs run. It holds no table data.")
  void backup(@Parameters(paramLabel = "FILE") Path file, @Mixin Members members)
      throws IOException {
    members.ask(catalog -> catalog.backUp(file.toAbsolutePath()));
    spec.commandLine().getOut().println("Wrote " + file + ".");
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
      @Mixin Members members)
      throws IOException {
    Address first = members.seeds().getFirst();
    CatalogServer.restore(
        file,
        new CatalogConfig(
            first.toString(),
            first.host(),
            first,
            first,
            members.seeds(),
            data == null ? members.firstLocal().data() : data,
            Secrets.read(members.secrets()),
            true));
    new Founding(members.secrets()).renew(Instant.now());
    spec.commandLine()
        .getOut()
        .printf(
            "Restored. Give every member the renewed %s, start them all, check system.tables, and then run `stowage catalog resume`.%n",
            members.secrets());
  }

  @Command(description = "Lets workers delete files again, which a restore suspends.")
  void resume(@Mixin Members members) throws IOException {
    members.ask(catalog -> catalog.call(new CopyCommand.SuspendCollection(false)));
    spec.commandLine()
        .getOut()
        .println("Workers now delete the files that the catalog does not know.");
  }
}
