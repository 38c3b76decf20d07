package io.stowage.acceptance.cluster;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.cli.backup.BackupFolder;
import io.stowage.cli.backup.ClusterBackup;
import io.stowage.cli.backup.ClusterRestore;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.coordinator.external.MinioTestServer;
import io.stowage.model.external.Location;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.StringJoiner;

/** A small cluster whose backups and restores are driven from the test's own process. */
final class BackupTestCluster implements AutoCloseable {
  final MultiProcessTestCluster sql =
      new MultiProcessTestCluster("--workers", "2", "--catalogs", "1");
  private final ClusterSecrets secrets;
  private final RpcTransport transport;
  private final RemoteCatalog catalog;
  final BackupFolder folder;

  /** Its backups go to the location's own URL. */
  BackupTestCluster(Location location) throws IOException, SQLException {
    NodeLaunchSpec node = LocalClusterFolder.existing(sql.folder()).nodes().getFirst();
    secrets = ClusterSecrets.read(node.secrets());
    transport = new RpcTransport(secrets);
    catalog = new RemoteCatalog(transport, node.seeds());
    if (!location.options().isEmpty()) {
      sql.execute(MinioTestServer.createStatement(location));
    }
    folder = BackupFolder.at(location.url(), catalog, Map.of());
  }

  /** Returns what the command would print. */
  String backUp(int keep) throws IOException, InterruptedException {
    StringJoiner said = new StringJoiner("\n");
    new ClusterBackup(catalog, transport, folder, said::add).run(OptionalInt.of(keep));
    return said.toString();
  }

  void restore() throws IOException, InterruptedException {
    new ClusterRestore(catalog, transport, folder, _ -> {})
        .run(Optional.empty(), secrets.credentialKey());
  }

  @Override
  public void close() throws IOException {
    try (sql) {
      transport.close();
    }
  }
}
