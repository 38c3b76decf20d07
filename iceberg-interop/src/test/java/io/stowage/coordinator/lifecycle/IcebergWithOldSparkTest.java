package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.iceberg.IcebergTestCatalog;
import io.stowage.model.external.Location;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Iceberg 1.9's vectorized reader, which Spark uses by default, knows only some encodings. */
@Timeout(600)
class IcebergWithOldSparkTest {
  private static final String ROWS =
      """
      SELECT i::bigint AS id, i AS n, md5(i::text) AS code, CASE WHEN i < 9000 THEN 'a' || i %% 3 WHEN i > 20000 THEN 'b' || i END AS mixed,
        nullif(i %% 1000 - 500, 7)::decimal(9, 2) AS small, (i - 500)::decimal(18, 2) AS medium, (i - 30000)::decimal(20, 2) AS wide,
        i %% 3 = 0 AS flag, (i %% 8)::double precision AS x, DATE '2026-01-01' + i %% 400 AS day
      FROM generate_series(%d, %d) g(i)""";

  private static final String SUMS =
      """
      SELECT count(*), sum(id), sum(n), max(code), count(DISTINCT mixed), count(small), sum(small), sum(medium), sum(wide),
        sum(CASE WHEN flag THEN 1 ELSE 0 END), CAST(sum(x) AS bigint), max(day) FROM lake.db.t""";

  @Test
  void itReadsWhatWeCreateAndAppend(@TempDir Path folder) throws Exception {
    Location lake = new Location("lake", "file://" + folder.resolve("lake"), Map.of());
    try (var catalog = new IcebergTestCatalog(folder, lake);
        var cluster = new InMemoryTestCluster(folder.resolve("cluster"), 4);
        var spark =
            new SparkPeerProcess(
                "old-spark-peer",
                folder,
                Map.of(
                    "spark.sql.catalog.lake",
                    "org.apache.iceberg.spark.SparkCatalog",
                    "spark.sql.catalog.lake.type",
                    "jdbc",
                    "spark.sql.catalog.lake.uri",
                    catalog.jdbcUri(),
                    "spark.sql.catalog.lake.warehouse",
                    lake.url()))) {
      SessionTestClient client = cluster.first().connect("bob");
      client.run(
          "CREATE LOCATION lake '%s' WITH (catalog 'jdbc', catalog_uri '%s')"
              .formatted(lake.url(), catalog.jdbcUri()));
      client.run("CREATE TABLE lake.db.t AS " + ROWS.formatted(1, 40_000));
      client.run("INSERT INTO lake.db.t " + ROWS.formatted(40_001, 50_000));
      assertThat(spark.run(SUMS)).startsWith("50000|1250025000|").isEqualTo(client.run(SUMS));
      String filtered = SUMS + " WHERE small < -400 AND wide < 0";
      assertThat(spark.run(filtered)).isEqualTo(client.run(filtered));
    }
  }
}
