package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.stowage.model.external.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup folder that other clusters, commands, clocks, releases and users have a hand in. */
class BackupFolderSharingTest {
  private final Path folder;
  private final Path backups;
  private final Location location;

  BackupFolderSharingTest(@TempDir Path scratch) throws IOException {
    folder = scratch.toRealPath();
    backups = folder.resolve("backups");
    location = new Location("backups", "file://" + backups, Map.of());
  }

  /** The archive has two backups, and the statements that ran before each. It never changes. */
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void aReleasesFolderIsContinuedOnlyByAClusterThatHasRestoredIt(int version) throws Exception {
    Path archive = Path.of("src/test/resources/recorded-backups/version-" + version + ".tar.gz");
    ExternalProcessRun.run(
            "tar", "-xzmf", archive.toAbsolutePath(), "--no-same-owner", "-C", folder)
        .succeeded();
    String sums =
        "SELECT sum(k), count(DISTINCT v), (SELECT sum(k) FROM c), (TABLE m), (SELECT sum(k) FROM w) FROM t";
    try (var heir = new BackupTestCluster(location)) {
      List<String> recorded = heir.folder.names();
      List<Path> files = MoreFiles.listFiles(backups.resolve("files"));
      assertThatThrownBy(() -> heir.backUp(1)).hasMessageContaining("another cluster's backup");
      assertThat(heir.sql.rows("TABLE system.backups")).isEmpty();

      heir.restore();
      assertThat(heir.sql.rows(sums)).containsExactly("4095|90|5050|4095|6");
      assertThat(heir.sql.rows("SELECT count(*) FROM system.grants WHERE grantee = 'ann'"))
          .containsExactly("1");
      assertThat(heir.sql.rows("SELECT state FROM system.jobs WHERE job_key = 'load'"))
          .containsExactly("done");
      assertThatThrownBy(() -> heir.sql.execute("INSERT INTO t VALUES (1, 'x')"))
          .hasMessageContaining("t_pkey");
      assertThatThrownBy(() -> heir.sql.execute("INSERT INTO t VALUES (0, 'x')"))
          .hasMessageContaining("check");
      assertThat(heir.backUp(1)).contains("Sent 0 of");
      heir.sql.execute("UPDATE t SET k = k + 1000");
      heir.sql.execute("REFRESH MATERIALIZED VIEW m");
      assertThat(heir.backUp(1)).contains("Deleted 1 older");
      assertThat(heir.folder.names()).hasSize(3).containsAll(recorded);
      assertThat(files).allMatch(Files::exists);
    }
    try (var next = new BackupTestCluster(location)) {
      next.restore();
      assertThat(next.sql.rows(sums)).containsExactly("94095|90|5050|94095|null");
      Files.delete(backups.resolve("catalogs").resolve(next.folder.names().getLast()));
      assertThat(next.backUp(1)).contains("Wrote backup");
    }
  }

  @Test
  void aRestoreBringsBackRolesAndDefaultPrivileges() throws Exception {
    try (var lost = new BackupTestCluster(location)) {
      lost.sql.execute("CREATE ROLE team NOLOGIN");
      lost.sql.execute("CREATE USER ann IN ROLE team");
      lost.sql.execute("CREATE SCHEMA mart");
      lost.sql.execute("GRANT USAGE ON SCHEMA mart TO team");
      lost.sql.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA mart GRANT SELECT ON TABLES TO team");
      lost.backUp(1);
    }
    try (var heir = new BackupTestCluster(location)) {
      heir.restore();
      heir.sql.execute("CREATE TABLE mart.later (k int)");
      assertThat(heir.sql.rows("SELECT has_table_privilege('ann', 'mart.later', 'SELECT')::text"))
          .containsExactly("true");
    }
  }

  @Test
  void aUserFromBeforeARestoreGetsNoRestoredUsersKeys() throws Exception {
    try (var lost = new BackupTestCluster(location)) {
      lost.sql.execute("CREATE USER ann");
      lost.sql.execute("CREATE TABLE t AS SELECT 7 AS k");
      lost.backUp(1);
    }
    try (var heir = new BackupTestCluster(location)) {
      heir.sql.execute("CREATE USER operator SUPERUSER");
      assertThatThrownBy(heir::restore)
          .hasMessageContaining("user \"operator\" was created before");

      heir.sql.execute("DROP USER operator");
      heir.sql.execute("CREATE USER operator SUPERUSER");
      heir.restore();
      assertThat(heir.sql.rows("TABLE t")).containsExactly("7");
    }
  }

  @Test
  void neitherAWrongClockNorALateDeletionHarmsTheNextBackup() throws Exception {
    try (var cluster = new BackupTestCluster(location)) {
      cluster.sql.execute("CREATE TABLE t AS SELECT 7 AS k");
      cluster.backUp(1);
      List<Path> doomed = MoreFiles.listFiles(backups.resolve("files"));
      cluster.sql.execute("DROP TABLE t");
      cluster.backUp(1);
      Path image = backups.resolve("catalogs").resolve(cluster.folder.names().getLast());
      Files.move(image, image.resolveSibling("29990101T000000000Z"));
      cluster.sql.execute("UNDROP TABLE t");
      cluster.backUp(9);
      assertThat(cluster.backUp(9)).contains("Sent 0 of");
      for (Path late : doomed) {
        Files.deleteIfExists(late);
      }
    }
    try (var restored = new BackupTestCluster(location)) {
      restored.restore();
      assertThat(restored.sql.rows("TABLE t")).containsExactly("7");

      restored.sql.execute("DELETE FROM t WHERE k = 7");
      restored.sql.execute("ALTER TABLE t COMPACT");
      assertThat(restored.sql.rows("SELECT holder FROM system.unerased_copies WHERE name = 't'"))
          .as("an erasure names the folder that was restored")
          .anyMatch(holder -> holder.contains(backups.toString()));
    }
  }

  @Test
  void aFolderOfUnknownOriginOrInAGrantedLocationIsRefused() throws Exception {
    Path real = Files.createDirectories(folder.resolve("shared/inner/catalogs")).getParent();
    Files.createSymbolicLink(backups, real);
    Path damaged = Files.writeString(backups.resolve("catalogs/20200101T000000000Z"), "damaged");
    try (var cluster = new BackupTestCluster(location)) {
      assertThatThrownBy(() -> cluster.backUp(1)).hasMessageContaining("only damaged backups");
      Files.delete(damaged);
      cluster.sql.execute("CREATE LOCATION shared 'file://%s/shared'".formatted(folder));
      cluster.sql.execute("GRANT ALL ON LOCATION shared TO PUBLIC");
      assertThatThrownBy(() -> cluster.backUp(1)).hasMessageContaining("users have been granted");
    }
  }
}
