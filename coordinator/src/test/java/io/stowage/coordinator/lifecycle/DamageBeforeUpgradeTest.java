package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At cluster version 4, where the catalog relies on whichever holder is left. */
class DamageBeforeUpgradeTest {
  @Test
  void aJobGivesUpACopyOnlyIfAllOthersAreIntact(@TempDir Path folder) {
    var founder =
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4));
    try (var cluster = new InMemoryTestCluster(folder, 3, catalog -> catalog.call(founder))) {
      SessionTestClient client = cluster.connect();
      client.run(
          "CREATE TABLE spread PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1, 1000) g(k)");
      DataFile twice = damagedTable(cluster, client, "twice", 2);
      DataFile once = damagedTable(cluster, client, "once", 1);

      assertThat(client.run("SELECT count(*) FROM spread JOIN twice USING (k)")).isEqualTo("1");
      // Each holder verifies in order, and reports reach the catalog in order.
      twice.holders().forEach(it -> cluster.engine().link(it).verify(List.of(twice)).join());
      InMemoryTestCluster.eventually(
          () -> {
            assertThat(client.run("SELECT count(*) FROM spread JOIN once USING (k)"))
                .isEqualTo("1");
            return !holdersOf(cluster, "once").containsAll(once.holders());
          });
      assertThat(holdersOf(cluster, "twice")).containsAll(twice.holders());
    }
  }

  private static DataFile damagedTable(
      InMemoryTestCluster cluster, SessionTestClient client, String table, int damagedCopies) {
    client.run("CREATE TABLE " + table + " REPLICATED AS SELECT 1 AS k");
    InMemoryTestCluster.eventually(() -> holdersOf(cluster, table).size() == 3);
    DataFile file = cluster.manifest(table).files().getFirst();
    file.holders().stream()
        .limit(damagedCopies)
        .forEach(holder -> cluster.engine().link(holder).store().delete(file.id()));
    return file;
  }

  private static List<WorkerId> holdersOf(InMemoryTestCluster cluster, String table) {
    return cluster.manifest(table).files().getFirst().holders();
  }
}
