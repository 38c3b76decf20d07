package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction renames tables at cluster version 4, and commits at version 5. */
class RenamesAcrossUpgradeTest {
  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE u RENAME TO x; ALTER TABLE t RENAME TO u, ALTER TABLE u RENAME TO t",
    "ALTER TABLE u RENAME TO x, ALTER TABLE x RENAME TO u",
    "ALTER TABLE u RENAME TO x; CREATE TABLE u (k INTEGER), INSERT INTO u VALUES (3)"
  })
  void anotherSessionsTemporaryViewFollowsItsTable(
      String before, String after, @TempDir Path folder) {
    var founder =
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4));
    try (var cluster = new InMemoryTestCluster(folder, 3, catalog -> catalog.call(founder))) {
      SessionTestClient writer = cluster.connect();
      SessionTestClient reader = cluster.connect();
      writer.run("CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE u AS SELECT 2 AS k");
      reader.run("CREATE TEMP VIEW v AS TABLE u");

      writer.run("BEGIN; " + before);
      cluster
          .catalog()
          .call(
              new MembershipCatalogCommand.RaiseClusterVersion(
                  SoftwareRelease.COMMIT_CONFLICTS_VERSION));
      cluster.first().tick();
      writer.run(after + "; COMMIT");

      assertThat(reader.run("TABLE v")).isEqualTo("2");
    }
  }
}
