package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.external.S3TestServer;
import io.stowage.iceberg.IcebergTestCatalog;
import io.stowage.model.external.Location;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Spark and Stowage read each other's Iceberg tables. Both know the catalog {@code disk}, which is
 * JDBC over a local folder, and {@code cloud}, which is REST over S3.
 */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IcebergWithSparkTest {
  private final Deque<AutoCloseable> running = new ArrayDeque<>();
  private IcebergTestCatalog disk;
  private SparkPeerProcess spark;
  private InMemoryTestCluster cluster;
  private SessionTestClient client;
  private Path folder;

  @BeforeAll
  void start(@TempDir Path temporary) throws Exception {
    folder = temporary;
    S3TestServer s3 = started(new S3TestServer(folder.resolve("s3")));
    Location onDisk = new Location("disk", "file://" + folder.resolve("disk"), Map.of());
    Location onS3 = s3.location("cloud");
    disk = started(new IcebergTestCatalog(folder, onDisk));
    IcebergTestCatalog cloud = started(new IcebergTestCatalog(folder, onS3));
    Map<String, String> settings = new HashMap<>();
    Map.of("type", "jdbc", "uri", disk.jdbcUri(), "warehouse", onDisk.url())
        .forEach((name, value) -> settings.put("spark.sql.catalog.disk." + name, value));
    Map.of(
            "type",
            "rest",
            "uri",
            cloud.restUri(),
            "token",
            IcebergTestCatalog.TOKEN,
            "http-client.type",
            "urlconnection",
            "client.region",
            "us-east-1",
            "s3.path-style-access",
            "true",
            "s3.endpoint",
            onS3.options().get(Location.ENDPOINT),
            "s3.access-key-id",
            onS3.options().get(Location.ACCESS_KEY_ID),
            "s3.secret-access-key",
            onS3.options().get(Location.SECRET_ACCESS_KEY))
        .forEach((name, value) -> settings.put("spark.sql.catalog.cloud." + name, value));
    for (String catalog : List.of("disk", "cloud")) {
      settings.put("spark.sql.catalog." + catalog, "org.apache.iceberg.spark.SparkCatalog");
      settings.put("spark.sql.catalog." + catalog + ".cache-enabled", "false");
    }
    settings.put("aws.requestChecksumCalculation", "when_required");
    spark = started(new SparkPeerProcess("spark-peer", folder, settings));

    cluster = started(new InMemoryTestCluster(folder.resolve("cluster"), 4));
    client = cluster.first().connect("bob");
    client.run(
        """
        CREATE LOCATION disk '%s' WITH (catalog 'jdbc', catalog_uri '%s');
        CREATE LOCATION cloud '%s' WITH (catalog 'rest', catalog_uri '%s', catalog_token '%s', %s);
        SET broadcast = off
        """
            .formatted(
                onDisk.url(),
                disk.jdbcUri(),
                onS3.url(),
                cloud.restUri(),
                IcebergTestCatalog.TOKEN,
                onS3.options().entrySet().stream()
                    .map(option -> "%s '%s'".formatted(option.getKey(), option.getValue()))
                    .collect(Collectors.joining(", "))));
    spark.run("CREATE NAMESPACE disk.db; CREATE NAMESPACE cloud.db");
    bucketed("disk.db.ships", "bucket(8, id)", "id, id % 7 AS v FROM range(20000)");
  }

  private <T extends AutoCloseable> T started(T service) {
    running.push(service);
    return service;
  }

  @AfterEach
  void noClaimWasFoundFalse() {
    assertThat(cluster.fallbacks()).isEmpty();
  }

  @AfterAll
  void stop() throws Exception {
    while (!running.isEmpty()) {
      running.pop().close();
    }
  }

  /** Has Spark write a table that is sorted by id, in two commits. */
  private void bucketed(String table, String spec, String rows) {
    spark.run(
        """
        CREATE TABLE %1$s PARTITIONED BY (%2$s) AS SELECT %3$s LIMIT 0;
        ALTER TABLE %1$s WRITE DISTRIBUTED BY PARTITION LOCALLY ORDERED BY id;
        INSERT INTO %1$s SELECT * FROM (SELECT %3$s) WHERE v < 3;
        INSERT INTO %1$s SELECT * FROM (SELECT %3$s) WHERE v >= 3"""
            .formatted(table, spec, rows));
  }

  /** Asserts that both systems give the same rows, and returns how many. */
  private int assertAgree(String query) {
    List<String> expected = spark.run(query).lines().sorted().toList();
    assertThat(expected).isNotEmpty();
    assertThat(client.run(query).lines().sorted().toList()).isEqualTo(expected);
    return expected.size();
  }

  @ParameterizedTest
  @CsvSource({"cloud, 8", "disk, 16", "cloud, 2", "disk, 12"})
  void bucketedTablesJoinWithoutShuffleOrSort(String catalog, int buckets) {
    String scans = "%s.db.scans_%d".formatted(catalog, buckets);
    bucketed(
        scans,
        "bucket(%d, id)".formatted(buckets),
        "CAST(IF(id % 100 = 0, NULL, id % 30000) AS INT) AS id, id % 5 AS v FROM range(40000)");
    String join =
        "SELECT a.id, a.v, b.id, b.v FROM disk.db.ships a FULL JOIN %s b ON a.id = b.id"
            .formatted(scans);
    assertAgree(join);
    assertThat(client.lastJob("shuffled_bytes, sorts, replans, naive_bytes > 0"))
        .isEqualTo("0|0|0|t");
    assertThat(client.run("EXPLAIN " + join)).contains("MergeJoin");
    assertAgree("SELECT id, count(*) FROM %s GROUP BY id".formatted(scans));
    assertThat(client.lastJob("shuffled_bytes, sorts, replans")).isEqualTo("0|0|0");
  }

  @Test
  void anAdoptedTableKeepsItsBucketsAndOrder() {
    bucketed(
        "cloud.db.legs",
        "days(at), bucket(8, id)",
        "id % 9000 AS id, id % 7 AS v, timestamp_seconds(id * 7) AS at FROM range(30000)");
    for (String table : List.of("disk.db.ships", "cloud.db.legs")) {
      String name = table.substring(table.lastIndexOf('.') + 1);
      client.run("CREATE TABLE %s AS SELECT * FROM %s".formatted(name, table));
      assertThat(client.lastJob("shuffled_bytes, sorts, replans")).isEqualTo("0|0|0");
      assertThat(client.run("SELECT layout FROM system.tables WHERE name = '%s'".formatted(name)))
          .isEqualTo("PARTITIONED BY BUCKET (id) PARTITIONS 8 SORTED BY (id NULLS FIRST)");
    }
    String join = "SELECT a.id, a.v, b.v FROM %s a JOIN %s b ON a.id = b.id";
    String expected = spark.run(join.formatted("disk.db.ships", "cloud.db.legs"));
    for (String legs : List.of("legs", "cloud.db.legs")) {
      assertThat(client.run(join.formatted("ships", legs)).lines().sorted().toList())
          .isEqualTo(expected.lines().sorted().toList());
      assertThat(client.lastJob("shuffled_bytes, sorts")).isEqualTo("0|0");
    }
  }

  @Test
  void filesOfSeveralSpecsAreUsedAsFarAsTheyAgree() {
    bucketed("disk.db.mixed", "bucket(4, id)", "id, id % 7 AS v FROM range(5000)");
    spark.run(
        """
        ALTER TABLE disk.db.mixed REPLACE PARTITION FIELD bucket(4, id) WITH bucket(6, id);
        ALTER TABLE disk.db.mixed WRITE UNORDERED;
        INSERT INTO disk.db.mixed SELECT 9000 - id, 8 FROM range(6000)""");
    String join = "SELECT a.id, a.v, b.v FROM disk.db.ships a JOIN disk.db.mixed b ON a.id = b.id";
    assertAgree(join);
    assertThat(client.lastJob("shuffled_bytes, replans")).isEqualTo("0|0");
    spark.run(
        "ALTER TABLE disk.db.mixed DROP PARTITION FIELD bucket(6, id); INSERT INTO disk.db.mixed SELECT id, 9 FROM range(100)");
    assertAgree(join);
    assertThat(client.lastJob("shuffled_bytes > 0, replans")).isEqualTo("t|0");
    assertAgree(join + " WHERE b.v < 9");
    assertThat(client.lastJob("shuffled_bytes"))
        .as("the file without a bucket is skipped")
        .isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({"disk, 2, PARQUET", "cloud, 3, PUFFIN"})
  void positionDeletesAndDeletionVectorsAreApplied(String catalog, int version, String format) {
    String table = catalog + ".db.deleted";
    bucketed(table, "bucket(2, id)", "id, id % 7 AS v FROM range(30000)");
    spark.run(
        """
        ALTER TABLE %1$s SET TBLPROPERTIES ('format-version' = '%2$d', 'write.delete.granularity' = 'partition',
          'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read');
        DELETE FROM %1$s WHERE id %% 11 = 0 OR id BETWEEN 5000 AND 25000;
        UPDATE %1$s SET v = -1 WHERE id %% 13 = 0"""
            .formatted(table, version));
    assertThat(spark.run("SELECT DISTINCT file_format FROM %s.delete_files".formatted(table)))
        .isEqualTo(format);
    assertAgree("SELECT * FROM " + table);
    assertAgree("SELECT count(*) FROM " + table);
    assertAgree("SELECT a.id, b.v FROM disk.db.ships a JOIN %s b ON a.id = b.id".formatted(table));
    assertThat(client.lastJob("shuffled_bytes, replans")).isEqualTo("0|0");
  }

  @Test
  void equalityDeletesApplyToOlderRowsOnly() {
    String rows = "id, id % 7 AS v, IF(id % 3 = 0, NULL, 'n' || id % 2) AS note FROM range(%d)";
    bucketed("disk.db.upserts", "bucket(2, id)", rows.replace("%d", "9000"));
    bucketed(
        "disk.db.keys",
        "bucket(2, id)",
        "id, 0L AS v, IF(id < 900, NULL, 'n1') AS note FROM range(3000)");
    disk.deleteByKeysOf("db.upserts", "db.keys", 1, 3);
    spark.run("INSERT INTO disk.db.upserts SELECT " + rows.replace("%d", "30"));
    assertThat(assertAgree("SELECT * FROM disk.db.upserts")).isEqualTo(9000 - 300 - 700 + 30);
    assertAgree("SELECT v, count(*) FROM disk.db.upserts GROUP BY v");
    assertAgree("SELECT a.id, b.v FROM disk.db.ships a JOIN disk.db.upserts b ON a.id = b.id");
    assertThat(client.lastJob("shuffled_bytes, sorts, replans")).isEqualTo("0|0|0");
    spark.run("ALTER TABLE disk.db.upserts DROP COLUMN note");
    assertThat(client.run("SELECT count(*) FROM disk.db.upserts")).isEqualTo("8030");
  }

  @Test
  void columnsAreFoundByTheirIdsAndSnapshotsCanBeChosen() {
    spark.run(
        """
        CREATE TABLE disk.db.evolved (a INT, b STRING, c STRING, f FLOAT, d DECIMAL(5, 2), tags ARRAY<INT>);
        INSERT INTO disk.db.evolved VALUES (1, 'b1', 'c1', 0.5, 1.25, array(1));
        ALTER TABLE disk.db.evolved CREATE TAG first;
        ALTER TABLE disk.db.evolved DROP COLUMN b;
        ALTER TABLE disk.db.evolved RENAME COLUMN c TO b;
        ALTER TABLE disk.db.evolved ADD COLUMN c STRING;
        ALTER TABLE disk.db.evolved ALTER COLUMN a TYPE BIGINT;
        ALTER TABLE disk.db.evolved ALTER COLUMN f TYPE DOUBLE;
        ALTER TABLE disk.db.evolved ALTER COLUMN d TYPE DECIMAL(25, 2);
        INSERT INTO disk.db.evolved VALUES (5000000000, 'b2', 0.1, 12345678901234567890.12, NULL, 'c2')""");
    assertAgree("SELECT a, b, c, f, d FROM disk.db.evolved");
    assertAgree("SELECT a FROM disk.db.evolved WHERE c IS NULL AND d < 2");
    assertThat(client.run("SELECT tags FROM disk.db.evolved ORDER BY a")).isEqualTo("{1}\nNULL");
    long first = disk.table("db.evolved").history().getFirst().snapshotId();
    String time =
        Instant.ofEpochMilli(disk.table("db.evolved").history().getFirst().timestampMillis())
            .toString()
            .replace("Z", "");
    for (String choice :
        List.of("ref => 'first'", "snapshot_id => " + first, "as_of => '" + time + "'")) {
      assertThat(
              client.run(
                  "SELECT * FROM read_iceberg('disk', 'db.evolved', exclude => 'tags', %s)"
                      .formatted(choice)))
          .isEqualTo("1|b1|c1|0.5|1.25");
    }
  }

  @Test
  void filesWithoutIdsAreReadByTheNameMapping() {
    spark.run(
        """
        CREATE TABLE plain USING parquet PARTITIONED BY (region) LOCATION '%s' AS SELECT id, 'n' || id AS note, 'r' || id %% 3 AS region FROM range(50);
        CREATE TABLE disk.db.migrated (id BIGINT, note STRING, region STRING) PARTITIONED BY (region);
        CALL disk.system.add_files('db.migrated', 'spark_catalog.default.plain');
        ALTER TABLE disk.db.migrated RENAME COLUMN note TO remark"""
            .formatted(folder.resolve("disk/plain")));
    assertThat(assertAgree("SELECT * FROM disk.db.migrated")).isEqualTo(50);
  }

  @Test
  void manifestsAndFilesThatAFilterRulesOutAreNotOpened() throws IOException {
    spark.run(
        """
        CREATE TABLE disk.db.days (id BIGINT, at TIMESTAMP) PARTITIONED BY (days(at));
        INSERT INTO disk.db.days SELECT id, timestamp_seconds(id * 100) FROM range(1728);
        INSERT INTO disk.db.days SELECT id, timestamp_seconds(id * 100) FROM range(1728, 4000)""");
    var table = disk.table("db.days");
    var oldest = table.snapshots().iterator().next();
    Files.delete(Path.of(URI.create(disk.files("db.days").getLast().location())));
    Files.delete(Path.of(URI.create(oldest.allManifests(table.io()).getFirst().path())));
    assertThat(
            client.run(
                "SELECT count(*) FROM disk.db.days WHERE at >= '1970-01-03' AND at < '1970-01-05'"))
        .isEqualTo("1728");
    assertThat(client.error("SELECT count(*) FROM disk.db.days")).contains(".avro does not exist");
    assertThat(client.error("SELECT count(*) FROM disk.db.days WHERE at >= '1970-01-03'"))
        .startsWith("58P01")
        .contains(".parquet");
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk", "cloud"})
  void sparkReadsWhatWeWrite(String catalog) {
    String table = catalog + ".fresh.everything";
    String rows =
        """
        SELECT nullif(i %% 5000, 7)::bigint AS id, (i %% 99)::smallint AS small, i::int AS whole, i / 8.0::float8 AS real, i %% 2 = 0 AS even,
          (i / 100.0)::decimal(7, 2) AS price, (i * 1.5)::decimal(15, 3) AS total, (i * -1e20)::decimal(30, 1) AS huge,
          CASE WHEN i %% 9 > 0 THEN 'é' || i END AS note, 'k' || i %% 3 AS kind, DATE '1969-12-01' + i::int %% 90 AS day,
          TIMESTAMP '2024-01-01' + i * INTERVAL '1 second' AS at
        FROM generate_series(%d, %d) g(i)""";
    assertThat(
            client.run(
                "CREATE TABLE %s PARTITIONED BY BUCKET (id) PARTITIONS 6 SORTED BY (id NULLS FIRST) AS %s"
                    .formatted(table, rows.formatted(1, 20000))))
        .isEqualTo("SELECT 20000");
    assertThat(client.run("INSERT INTO %s %s".formatted(table, rows.formatted(20001, 30000))))
        .isEqualTo("INSERT 0 10000");
    String shown =
        "SELECT id, small, whole, CAST(real * 8 AS INT), CAST(even AS INT), price, total, huge, note, kind, day, CAST(extract(second FROM at) AS INT), CAST(at AS DATE) FROM ";
    assertThat(spark.run(shown + table).lines().sorted().toList())
        .isEqualTo(
            client
                .run(shown + "(%s) t".formatted(rows.formatted(1, 30000)))
                .lines()
                .sorted()
                .toList());
    assertAgree(shown + table + " WHERE id = 4321 OR id IS NULL");
    assertAgree(shown + table + " WHERE price > 299.5 AND note >= 'é29990' AND huge < 0");
    assertThat(spark.run("SELECT DISTINCT sort_order_id FROM %s.files".formatted(table)))
        .isEqualTo("1");
    assertAgree(
        "SELECT a.id, b.whole FROM disk.db.ships a JOIN %s b ON a.id = b.id".formatted(table));
    assertThat(client.lastJob("shuffled_bytes, sorts, replans")).isEqualTo("0|0|0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1; days(at), bucket(3, id)",
        "2; months(day), truncate(2, note), bucket(2, note)",
        "3; kind, truncate(700, id), years(at)"
      })
  void appendedRowsLandInThePartitionsThatSparkWouldChoose(int number, String spec) {
    String table = "disk.db.appended_" + number;
    spark.run(
        """
        CREATE TABLE %1$s (id BIGINT, at TIMESTAMP, day DATE, note STRING, kind INT NOT NULL) PARTITIONED BY (%2$s);
        ALTER TABLE %1$s WRITE ORDERED BY note DESC;
        CREATE TABLE %1$s_twin (id BIGINT, at TIMESTAMP, day DATE, note STRING, kind INT) PARTITIONED BY (%2$s)"""
            .formatted(table, spec));
    client.run(
        """
        INSERT INTO %s SELECT nullif(i, 5), TIMESTAMP '1970-01-01' + i * INTERVAL '3 minutes', DATE '1970-01-01' + nullif(i, 9)::int / 30,
          nullif('é' || abs(i) %% 3 || i, 'é11'), i %% 2 FROM generate_series(-1000, 1000) g(i)"""
            .formatted(table));
    spark.run("INSERT INTO %1$s_twin SELECT * FROM %1$s".formatted(table));
    String partitions = "SELECT partition, record_count FROM %s.partitions";
    assertThat(spark.run(partitions.formatted(table)).lines().sorted().toList())
        .isEqualTo(spark.run(partitions.formatted(table + "_twin")).lines().sorted().toList());
    assertThat(assertAgree("SELECT id, note, day, CAST(at AS DATE) FROM " + table)).isEqualTo(2001);
    assertThat(client.error("INSERT INTO %s (id) VALUES (1)".formatted(table))).startsWith("23502");
  }
}
