package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables whose columns have changed, at earlier times, and with delete files. */
class IcebergReadTest extends IcebergClusterTestBase {
  @Test
  void aTimeKeepsItsOffset() {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS k");
    Instant then = Instant.ofEpochMilli(lake.table("db.t").currentSnapshot().timestampMillis());
    InMemoryTestCluster.eventually(() -> Instant.now().isAfter(then.plusMillis(1)));
    client.run("INSERT INTO lake.db.t VALUES (2); SET TIME ZONE 'Europe/Berlin'");
    DateTimeFormatter local = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS");
    for (String time :
        List.of(
            "'%s'".formatted(local.format(then.atOffset(ZoneOffset.UTC))),
            "'%s+02:00'".formatted(local.format(then.atOffset(ZoneOffset.ofHours(2)))),
            "TIMESTAMPTZ '%s'".formatted(then))) {
      assertThat(
              client.run("SELECT k FROM read_iceberg('lake', 'db.t', as_of => %s)".formatted(time)))
          .as(time)
          .isEqualTo("1");
    }
  }

  @Test
  void filesOfAnOlderSchemaAreNotSkippedByANamesake() {
    client.run(
        "CREATE TABLE lake.db.t AS SELECT g AS id, g AS price, g + 1000 AS euros FROM generate_series(1, 10) g");
    String query =
        "SELECT id FROM read_iceberg('lake', 'db.t', snapshot_id => %d) WHERE price = 3"
            .formatted(lake.table("db.t").currentSnapshot().snapshotId());
    lake.table("db.t").updateSchema().deleteColumn("price").commit();
    assertThat(client.run(query)).isEqualTo("3");
    lake.table("db.t").updateSchema().renameColumn("euros", "price").commit();
    assertThat(client.run(query)).isEqualTo("3");
  }

  @Test
  void theFingerprintChangesWhenColumnsExchangeTheirNames() {
    client.run("CREATE TABLE lake.db.t AS SELECT 119 AS net, 100 AS gross");
    String before = fingerprintOfTable();
    assertThat(fingerprintOfTable()).isEqualTo(before);
    lake.table("db.t")
        .updateSchema()
        .renameColumn("net", "gross")
        .renameColumn("gross", "net")
        .commit();
    assertThat(fingerprintOfTable()).isNotEqualTo(before);
  }

  private String fingerprintOfTable() {
    String plan = client.run("EXPLAIN SELECT 1 FROM lake.db.t");
    return plan.substring(plan.indexOf("Fingerprint"));
  }

  @Test
  void aBoundAtTheEndOfItsRangeSkipsNoPartition() {
    client.run(
        "CREATE TABLE lake.db.t AS SELECT 0 AS i, 0::bigint AS l, now()::timestamp AS at WHERE false");
    lake.table("db.t")
        .updateSpec()
        .addField(Expressions.truncate("i", 10))
        .addField(Expressions.truncate("l", 10))
        .addField(Expressions.hour("at"))
        .commit();
    client.run("INSERT INTO lake.db.t VALUES (1, 1, '2020-01-01')");
    for (String condition :
        List.of(
            "i >= -2147483648",
            "i > -2147483645",
            "l > -9223372036854775807",
            "at < '294000-01-01'")) {
      assertThat(client.run("SELECT i FROM lake.db.t WHERE " + condition))
          .as(condition)
          .isEqualTo("1");
    }
    assertThat(client.error("INSERT INTO lake.db.t (at) VALUES ('290000-01-01')"))
        .startsWith("22008");
  }

  @Test
  void norDoesAnyBoundIfTheWidthOfAPartitionOverflows() {
    client.run("CREATE TABLE lake.db.t AS SELECT 0 AS i WHERE false");
    lake.table("db.t").updateSpec().addField(Expressions.truncate("i", 2_000_000_000)).commit();
    client.run("CREATE TABLE lake.db.source AS VALUES (0), (200000000), (1999999999)");
    lake.borrowFiles("db.t", "db.source", file -> file.withPartitionPath("i_trunc_2000000000=0"));
    for (String condition : List.of("i = 200000000", "i > 200000000", "i < 200000000")) {
      assertThat(client.run("SELECT count(*) FROM lake.db.t WHERE " + condition))
          .as(condition)
          .isEqualTo("1");
    }
  }

  @Test
  void integersAreWrittenOnlyUnderATruncationWithWhichTheLibraryFindsThem() {
    client.run("CREATE TABLE lake.db.t AS SELECT 0 AS i WHERE false");
    lake.table("db.t").updateSpec().addField(Expressions.truncate("i", 1 << 30)).commit();
    String insert = "INSERT INTO lake.db.t VALUES (0), (1073741823), (1073741824), (2147483647)";
    client.run(insert);
    for (int i : List.of(0, (1 << 30) - 1, 1 << 30, Integer.MAX_VALUE)) {
      assertThat(lake.table("db.t").newScan().filter(Expressions.equal("i", i)).planFiles())
          .hasSize(1);
    }
    lake.table("db.t").updateSpec().addField(Expressions.truncate("i", (1 << 30) + 1)).commit();
    assertThat(client.error(insert)).startsWith("0A000").contains("truncate[1073741825]");
  }

  @Test
  void aDeleteKeyThatOnlyThePartitionGivesIsCompared() {
    client.run(
        """
        CREATE TABLE lake.db.t AS SELECT 0 AS id, 0 AS region WHERE false;
        CREATE TABLE lake.db.ids AS SELECT g::int AS id FROM generate_series(1, 3) g;
        CREATE TABLE lake.db.keys AS SELECT 0 AS id, 0 AS region WHERE false""");
    for (String table : List.of("db.t", "db.keys")) {
      lake.table(table).updateSpec().addField("region").commit();
    }
    client.run("INSERT INTO lake.db.keys VALUES (2, 7)");
    lake.borrowFiles("db.t", "db.ids", file -> file.withPartitionPath("region=7"));
    lake.deleteByKeysOf("db.t", "db.keys", 1, 2);
    assertThat(
            client.run(
                "SELECT id FROM read_iceberg('lake', 'db.t', exclude => 'region') ORDER BY id"))
        .isEqualTo("1\n3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesStayInTheirPartitionAfterItsColumnIsDropped(boolean appends) {
    for (String table : List.of("db.t", "db.keys")) {
      client.run(
          "CREATE TABLE lake.%s AS SELECT 0 AS id, 0 AS region WHERE false".formatted(table));
      lake.table(table).updateSpec().addField("region").commit();
      client.run("INSERT INTO lake.%s VALUES (1, 7)".formatted(table));
    }
    client.run("INSERT INTO lake.db.t VALUES (1, 8)");
    lake.deleteByKeysOf("db.t", "db.keys", 1);
    client.run("INSERT INTO lake.db.keys VALUES (5, 9)");
    lake.deleteByKeysOf("db.t", "db.keys", 1);
    lake.table("db.t").updateSpec().removeField("region").commit();
    lake.table("db.t").updateSchema().deleteColumn("region").commit();
    if (appends) {
      client.run("INSERT INTO lake.db.t VALUES (2)");
    }
    assertThat(client.run("SELECT count(*) FROM lake.db.t WHERE id = 1")).isEqualTo("1");
  }

  @Test
  void aDeleteKeyInNanosecondsIsRefused() {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS id");
    lake.table("db.t").updateProperties().set("format-version", "3").commit();
    lake.table("db.t")
        .updateSchema()
        .addColumn("at", Types.TimestampNanoType.withoutZone())
        .commit();
    client.run("CREATE TABLE lake.db.keys AS SELECT 1 AS id, TIMESTAMP '2024-01-01' AS at");
    lake.deleteByKeysOf("db.t", "db.keys", 2);
    assertThat(client.error("SELECT id FROM lake.db.t"))
        .startsWith("0A000")
        .contains("nanoseconds");
  }

  @Test
  void aFileThatIsAppendedAgainHasItsDeletedRowsAgain() {
    client.run(
        """
        CREATE TABLE lake.db.t AS SELECT 0 AS id WHERE false;
        CREATE TABLE lake.db.ids AS SELECT g::int AS id FROM generate_series(1, 2) g;
        CREATE TABLE lake.db.keys AS SELECT 1 AS id""");
    lake.borrowFiles("db.t", "db.ids", _ -> {});
    lake.deleteByKeysOf("db.t", "db.keys", 1);
    lake.borrowFiles("db.t", "db.ids", _ -> {});
    assertThat(client.run("SELECT id FROM lake.db.t ORDER BY id")).isEqualTo("1\n2\n2");
  }

  /** The mapping, if there is one, is that of an engine which does not keep it up to date. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewColumnDoesNotGetTheValuesOfANamesakeInAFileWithoutIds(boolean hasMapping)
      throws IOException {
    Path file = warehouse.resolve("plain.parquet");
    client.run("CREATE TABLE lake.db.t AS SELECT 0 AS a, 0 AS b WHERE false");
    client.run("COPY (SELECT 1 AS a, 10 AS b) TO '%s'".formatted(file));
    Table table = lake.table("db.t");
    String mapping = NameMappingParser.toJson(MappingUtil.create(table.schema()));
    table
        .newAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(file.toString())
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
    table.updateSchema().renameColumn("a", "x").deleteColumn("b").commit();
    table
        .updateSchema()
        .addColumn("a", Types.IntegerType.get())
        .addColumn("b", Types.IntegerType.get())
        .commit();
    if (hasMapping) {
      table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    }
    assertThat(client.run("SELECT x, a, b FROM lake.db.t")).isEqualTo("1|NULL|NULL");
  }

  @Test
  void anOlderSnapshotIsReadAfterANewColumnHasBecomeAPartition() {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS id");
    long first = lake.table("db.t").currentSnapshot().snapshotId();
    lake.table("db.t").updateSchema().addColumn("region", Types.IntegerType.get()).commit();
    lake.table("db.t").updateSpec().addField("region").commit();
    client.run("INSERT INTO lake.db.t VALUES (2, 7)");
    assertThat(
            client.run(
                "SELECT * FROM read_iceberg('lake', 'db.t', snapshot_id => %d) WHERE id > 0"
                    .formatted(first)))
        .isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"exclude => 'note'", "ref => 'main'", "slow_planning => 'true'"})
  void aTableThatIsNamedInTwoWaysIsReadAtOneSnapshot(String option) {
    client.run(
        """
        CREATE TABLE lake.db.t AS SELECT 1 AS id, 'x' AS note;
        CREATE TABLE lake.db.more AS SELECT 2 AS id, 'y' AS note""");
    lake.beforeLoad = () -> lake.borrowFiles("db.t", "db.more", _ -> {});
    assertThat(
            client.run(
                """
                SELECT (SELECT count(*) FROM lake.db.t),
                       (SELECT count(*) FROM read_iceberg('lake', 'db.t', %s))"""
                    .formatted(option)))
        .isEqualTo("2|2");
  }

  @Test
  void aTableOfTwoLocationsThatShareACatalogIsReadAtOneSnapshot() {
    admin.run(
        """
        CREATE LOCATION alias '%s' WITH (catalog 'jdbc', catalog_uri '%s', catalog_name 'lake');
        GRANT SELECT ON LOCATION alias TO ann"""
            .formatted(warehouse, lake.jdbcUri()));
    client.run(
        """
        CREATE TABLE lake.db.t AS SELECT 1 AS id;
        CREATE TABLE lake.db.more AS SELECT 2 AS id""");
    lake.beforeLoad = () -> lake.borrowFiles("db.t", "db.more", _ -> {});
    assertThat(
            client.run(
                "SELECT (SELECT count(*) FROM alias.db.t) - (SELECT count(*) FROM lake.db.t)"))
        .isEqualTo("0");
  }

  @Test
  void aRegisteredCopyOfATableHasSnapshotsOfItsOwn() {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS id");
    lake.registerCopy("db.t", "db.saved");
    client.run("INSERT INTO lake.db.t VALUES (2)");
    String counts = "SELECT (SELECT count(*) FROM lake.db.%s), (SELECT count(*) FROM lake.db.%s)";
    assertThat(client.run(counts.formatted("saved", "t"))).isEqualTo("1|2");
    assertThat(client.run(counts.formatted("t", "saved"))).isEqualTo("2|1");
  }

  @Test
  void nestedFieldsAreFoundByTheirIds() throws Exception {
    client.run("CREATE TABLE lake.db.t AS SELECT 1 AS id");
    var stop =
        Types.StructType.of(
            Types.NestedField.optional(1, "city", Types.StringType.get()),
            Types.NestedField.optional(2, "gate", Types.IntegerType.get()));
    lake.table("db.t")
        .updateSchema()
        .addColumn("stops", Types.ListType.ofOptional(3, stop))
        .addColumn("kg", Types.ListType.ofOptional(4, Types.IntegerType.get()))
        .commit();
    String url = lake.table("db.t").location() + "/nested.parquet";
    Path file = Path.of(url.replaceFirst("^file:/*", "/"));
    try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duckDb.createStatement()) {
      statement.execute(
          """
        COPY (SELECT 2 AS id, [{'city': 'Porto', 'gate': 7}] AS stops, [5] AS kg) TO '%s' (FIELD_IDS {id: 1,
          stops: {__duckdb_field_id: 2, element: {__duckdb_field_id: 3, city: 4, gate: 5}}, kg: {__duckdb_field_id: 6, element: 7}})
        """
              .formatted(file));
    }
    lake.table("db.t")
        .newAppend()
        .appendFile(
            DataFiles.builder(lake.table("db.t").spec())
                .withPath(url)
                .withFileSizeInBytes(Files.size(file))
                .withRecordCount(1)
                .build())
        .commit();
    lake.table("db.t")
        .updateSchema()
        .renameColumn("stops.city", "town")
        .deleteColumn("stops.gate")
        .updateColumn("kg.element", Types.LongType.get())
        .commit();
    lake.table("db.t").updateSchema().addColumn("stops", "gate", Types.IntegerType.get()).commit();

    assertThat(client.run("SELECT stops[1], kg FROM lake.db.t ORDER BY id"))
        .isEqualTo("NULL|NULL\n{\"gate\": null, \"town\": \"Porto\"}|{5}");
    assertThat(client.run("SELECT stops[1] -> 'gate' FROM lake.db.t WHERE kg = '{5}'"))
        .isEqualTo("null");
  }
}
