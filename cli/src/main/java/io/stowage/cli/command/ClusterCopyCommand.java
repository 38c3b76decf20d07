package io.stowage.cli.command;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.cli.backup.BackupFolder;
import io.stowage.cli.backup.ClusterBackup;
import io.stowage.cli.backup.ClusterRestore;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage backup} and {@code stowage restore}, which docs/backups.md describes. */
public abstract class ClusterCopyCommand extends CliSubcommand {
  @Mixin CatalogBackupRestoreCommand.CatalogAddressOptions members;

  @Parameters(
      paramLabel = "URL",
      description = "s3://bucket/folder, or a folder that this machine and all workers share.")
  String url;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (RpcTransport transport = new RpcTransport(ClusterSecrets.read(members.secrets()))) {
      var catalog = new RemoteCatalog(transport, members.seeds());
      run(catalog, transport, BackupFolder.at(url, catalog, System.getenv()));
    }
    return OK;
  }

  abstract void run(RemoteCatalog catalog, RpcTransport transport, BackupFolder folder)
      throws IOException, InterruptedException;

  void say(String line) {
    out().printf("%s%n", line);
  }

  /** Copies the cluster out. */
  @Command(
      name = "backup",
      description =
          "Copies one state of the whole cluster to a URL, while jobs run. It sends only new files.")
  public static final class BackUp extends ClusterCopyCommand {
    @Option(
        names = "--keep",
        paramLabel = "N",
        description = "Then delete all but the latest N backups there.")
    @Nullable Integer keep;

    @Override
    void run(RemoteCatalog catalog, RpcTransport transport, BackupFolder folder)
        throws IOException, InterruptedException {
      if (keep != null && keep < 1) {
        throw new StowageException(SqlState.INVALID_PARAMETER_VALUE, "--keep must be at least 1");
      }
      new ClusterBackup(catalog, transport, folder, this::say)
          .run(keep == null ? OptionalInt.empty() : OptionalInt.of(keep));
    }
  }

  /** Copies a cluster in. */
  @Command(
      name = "restore",
      description = "Restores a backup from a URL into a new, running cluster of any size.")
  public static final class Restore extends ClusterCopyCommand {
    @Option(names = "--backup", paramLabel = "NAME", description = "Another than the latest.")
    @Nullable String backup;

    @Option(names = "--list", description = "Only name the backups that are there.")
    boolean list;

    @Override
    void run(RemoteCatalog catalog, RpcTransport transport, BackupFolder folder)
        throws IOException, InterruptedException {
      if (list) {
        folder.names().forEach(this::say);
      } else {
        new ClusterRestore(catalog, transport, folder, this::say)
            .run(
                Optional.ofNullable(backup),
                ClusterSecrets.read(members.secrets()).credentialKey());
      }
    }
  }
}
