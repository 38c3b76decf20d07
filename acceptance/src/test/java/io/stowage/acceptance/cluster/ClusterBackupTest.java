package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.cli.backup.BackupFolder;
import io.stowage.cli.backup.ClusterBackup;
import io.stowage.cli.local.LocalClusterFolder;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.coordinator.external.MinioTestServer;
import io.stowage.model.external.Location;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup to a real S3 store brings a cluster back after all its disks are lost. */
class ClusterBackupTest {
  private static final String TABLES =
      """
      CREATE USER ann PASSWORD 'a long password'; CREATE SCHEMA s;
      CREATE TABLE s.t PARTITIONED BY HASH (k) SORTED BY (k) AS SELECT i AS k, md5(i::text) AS v FROM generate_series(1, 20000) g(i);
      DELETE FROM s.t WHERE k % 50 = 0; ALTER TABLE s.t ADD LAYOUT by_v PARTITIONED BY HASH (v);
      CREATE TABLE c CLONE s.t; DELETE FROM c WHERE k % 51 = 0;
      CREATE TABLE r REPLICATED AS SELECT * FROM c WHERE k < 99;
      CREATE TABLE o AS SELECT * FROM c ORDER BY v;
      CREATE VIEW w AS TABLE s.t; GRANT SELECT ON w TO ann;
      CREATE TABLE debits (n BIGINT) UNPARTITIONED; CREATE TABLE credits (n BIGINT)""";
  private static final String ROWS =
      "TABLE w UNION ALL TABLE c UNION ALL TABLE r UNION ALL TABLE o ORDER BY 1";

  @Test
  void aBackupThatAppearsBesideAnotherKeepsItsFiles(@TempDir Path folder) throws Exception {
    Path target = folder.toRealPath().resolve("backups");
    try (var cluster = new MultiProcessTestCluster("--workers", "2", "--catalogs", "1")) {
      NodeLaunchSpec node = LocalClusterFolder.existing(cluster.folder()).nodes().getFirst();
      try (var transport = new RpcTransport(ClusterSecrets.read(node.secrets()))) {
        var catalog = new RemoteCatalog(transport, node.seeds());
        var backups = BackupFolder.at(target.toString(), catalog, Map.of());
        cluster.execute("CREATE TABLE t AS SELECT 1 AS k");
        new ClusterBackup(catalog, transport, backups, _ -> {}).run(OptionalInt.empty());
        Path first = target.resolve("catalogs").resolve(backups.names().getFirst());
        Path late = Files.move(first, folder.resolve("late"));
        cluster.execute("TRUNCATE t");

        List<String> said = new ArrayList<>();
        new ClusterBackup(
                catalog,
                transport,
                backups,
                line -> {
                  said.add(line);
                  if (line.startsWith("Wrote")) {
                    assertThat(late.toFile().renameTo(first.toFile())).isTrue();
                  }
                })
            .run(OptionalInt.of(2));

        assertThat(backups.names()).hasSize(2);
        assertThat(said.getLast()).startsWith("Deleted 0 older backups, and 0 files");
      }
    }
  }

  @Test
  void aBackupThatFailsIsNotListedAsTaken(@TempDir Path folder) throws Exception {
    Path target = Files.createDirectory(folder.toRealPath().resolve("backups"));
    String takenAt = "SELECT taken_at FROM system.backups WHERE taken_at IS NOT NULL";
    try (var cluster = new MultiProcessTestCluster("--workers", "2", "--catalogs", "1")) {
      cluster.execute("CREATE TABLE t AS SELECT 1 AS k");
      Path obstacle = Files.createFile(target.resolve("files"));
      assertThat(cluster.stowage("backup", target.toString()).failed()).isNotEmpty();
      assertThat(cluster.rows(takenAt)).isEmpty();

      Files.delete(obstacle);
      assertThat(cluster.stowage("backup", target.toString()).succeeded()).contains("Wrote");
      List<String> whole = cluster.rows(takenAt);
      Files.move(obstacle, folder.resolve("aside"));
      Files.createFile(obstacle);
      assertThat(cluster.stowage("backup", target.toString()).failed()).isNotEmpty();
      assertThat(cluster.rows(takenAt)).hasSize(1).isEqualTo(whole);
    }
  }

  @Test
  void aBackupUnderLoadRestoresEveryRowIntoAClusterOfAnotherSize(@TempDir Path folder)
      throws Exception {
    try (MinioTestServer store = new MinioTestServer(folder)) {
      Location bucket = store.location("backups");
      String url = bucket.url() + "/main";
      List<String> rows;
      AtomicLong transfers = new AtomicLong();
      long confirmed;
      try (var lost = new MultiProcessTestCluster("--workers", "2", "--catalogs", "1");
          ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        lost.execute(MinioTestServer.createStatement(bucket));
        for (String statement : TABLES.split(";", -1)) {
          lost.execute(statement);
        }
        assertThat(lost.stowage("backup", url).succeeded())
            .containsPattern("Sent (\\d+) of its \\1 files");
        lost.execute("UPDATE r SET v = 'changed'");
        rows = lost.rows(ROWS);
        AtomicBoolean over = new AtomicBoolean();
        Future<?> load =
            threads.submit(
                () -> {
                  while (!over.get()) {
                    lost.execute(
                        "BEGIN; INSERT INTO debits VALUES (1); CREATE OR REPLACE TABLE credits AS TABLE debits; COMMIT");
                    transfers.incrementAndGet();
                  }
                  return true;
                });
        try {
          assertThat(lost.stowage("restore", url).failed()).contains("only into a new cluster");
          confirmed = transfers.get();
          assertThat(lost.stowage("backup", url, "--keep", "1").succeeded())
              .doesNotContainPattern("Sent (\\d+) of its \\1 files")
              .contains("Deleted 1 older");
        } finally {
          over.set(true);
        }
        load.get();
      }

      try (var fresh = new MultiProcessTestCluster("--workers", "3", "--catalogs", "1")) {
        fresh.execute(MinioTestServer.createStatement(bucket));
        assertThat(fresh.stowage("restore", url).succeeded())
            .contains("Restored 6 tables", "has its own location \"backups\"");

        assertThat(fresh.rows(ROWS)).isEqualTo(rows);
        assertThat(fresh.rows("SELECT count(*) FROM credits"))
            .isEqualTo(fresh.rows("SELECT count(*) FROM debits HAVING count(*) >= " + confirmed));
        assertThat(fresh.rows("SELECT count(*) FROM system.grants WHERE grantee = 'ann'"))
            .containsExactly("1");
        fresh.execute("DELETE FROM s.t WHERE k > 100");
        fresh.execute("ALTER TABLE s.t REFRESH LAYOUT by_v");
        assertThat(fresh.rows("SELECT count(*) FROM w JOIN c USING (v)")).containsExactly("97");
      }
    }
  }
}
