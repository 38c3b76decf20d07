package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a small cluster, tables differ in width but all lie together. */
class SmallClusterWidthTest {
  private static final String LOAD =
      "CREATE TABLE %s PARTITIONED BY HASH (k) SORTED BY (k) AS SELECT k FROM generate_series(1, 20000) g(k)";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"4, 8, 8", "8, 4, 8", "3, 8, 12", "5, 4, 10", "16, 2, 16", "8, 3, 24"})
  void tablesOfAnyUserAndWidthJoinInPlace(int workers, int cores, int narrowest) {
    try (var cluster = InMemoryTestCluster.withCores(folder, workers, cores)) {
      var bob = cluster.first().connect("bob");
      cluster.connect().run(LOAD.formatted("a"));
      bob.run(LOAD.formatted("b"));
      assertThat(bob.run("SELECT DISTINCT partitions FROM system.tables"))
          .isEqualTo("" + narrowest);

      for (int width : new int[] {narrowest, workers * cores}) {
        bob.run("ALTER TABLE b REGROUP SLICES " + width);
        assertThat(bob.run("SET broadcast = off; SELECT count(*) FROM a JOIN b USING (k)"))
            .isEqualTo("20000");
        assertThat(Long.parseLong(bob.lastJob("shuffled_bytes"))).isLessThan(2000);
        assertThat(bob.lastJob("sorted_rows")).isEqualTo("0");
      }
      assertThat(cluster.fallbacks()).isEmpty();
    }
  }

  @Test
  void aStoredJoinStaysCurrentWhileItsTablesFollowAWiderOne() {
    try (var cluster = InMemoryTestCluster.withCores(folder, 4, 4)) {
      var admin = cluster.first().connect(BuiltInUsers.ADMIN);
      List.of("a", "b", "other", "wide").forEach(name -> admin.run(LOAD.formatted(name)));
      admin.run("ALTER TABLE a ADD LAYOUT j (k) JOIN b USING (k) PARTITIONED BY HASH (k)");
      admin.run("ALTER TABLE wide REGROUP SLICES 16");

      admin.run("ALTER TABLE other ADD LAYOUT old (k) JOIN b USING (k) PARTITIONED BY HASH (k)");
      admin.run("INSERT INTO other VALUES (1)");

      for (String table : List.of("a", "b", "other")) {
        cluster.first().runAsSystem("ALTER TABLE %s REGROUP WITH wide".formatted(table));
      }

      assertThat(admin.run("SELECT name FROM system.layouts WHERE rows_behind = 0")).isEqualTo("j");
      assertThat(
              cluster
                  .first()
                  .call(new CatalogQuery.FindMisplacedTables(List.of(), List.of(), List.of())))
          .isEmpty();
    }
  }

  @Test
  void aLoadWidensItsEmptyTableAndTheNextFollows() {
    try (var cluster = InMemoryTestCluster.withCores(folder, 4, 8)) {
      var client = cluster.connect();
      client.run("CREATE TABLE a (k BIGINT, l BIGINT) PARTITIONED BY HASH (k)");
      client.run("CREATE TABLE b (k BIGINT) PARTITIONED BY HASH (k)");
      // The filter is expected to keep a good part of the rows, and keeps one.
      client.run(
          "INSERT INTO a SELECT k, k - 1 FROM generate_series(1::bigint, 60000000) g(k) WHERE k / 60000000 <> 0");
      client.run("INSERT INTO b VALUES (60000000)");

      assertThat(client.run("SELECT partitions FROM system.tables")).isEqualTo("16\n16");
      assertThat(client.run("SELECT count(*) FROM a JOIN b USING (k)")).isEqualTo("1");
    }
  }
}
