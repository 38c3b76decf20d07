package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.model.table.DataFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table made with ORDER BY leaves the cluster in that order, whatever second layouts it has. */
class OrderedTableReadsTest extends ExternalFilesTestBase {
  private static final int ROWS = 100_000;
  private static final String IN_RANGES = "PARTITIONED BY RANGE (n) PARTITIONS 4";
  private static final String IN_ONE_PARTITION = "UNPARTITIONED PARTITIONS 1";

  @Test
  void aFolderOfFilesIsInTheOrderOfTheTable() throws IOException {
    makeScans("", "i * 2", "PARTITIONED BY HASH (code)");
    run("COPY scans TO 'file://@/out/' (FORMAT csv)");

    List<String> lines = new ArrayList<>();
    for (String name : namesIn("out")) {
      if (name.endsWith(".csv")) {
        lines.addAll(Files.readAllLines(lake.resolve("out").resolve(name)));
      }
    }
    assertInOrder(lines);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aTableThatWasSplitStaysInOrderWithoutItsLastPartitionKey(String sending) throws IOException {
    run(
        """
        CREATE TABLE days PARTITIONED BY RANGE (day, id) PARTITIONS 4 AS
        SELECT i / 100 AS day, i AS id, i AS n FROM generate_series(1, 30000) i ORDER BY day, id;
        ALTER TABLE days SPLIT PARTITION 0""");
    String table = "days";
    for (String change :
        List.of(
            "ALTER TABLE days ALTER n TYPE bigint",
            "ALTER TABLE days DROP COLUMN id",
            "ALTER TABLE days ALTER n TYPE int",
            "DELETE FROM days WHERE n < 3000 AND n % 2 = 0",
            "ALTER TABLE days ADD LAYOUT by_n PARTITIONED BY HASH (n)",
            "ALTER TABLE days COMPACT",
            "ALTER TABLE days RENAME TO renamed")) {
      run(sending.formatted(change));
      table = change.contains("RENAME") ? "renamed" : table;
      List<Integer> days = run("SELECT day FROM " + table).lines().map(Integer::valueOf).toList();
      assertThat(days).as(change).hasSizeGreaterThan(28_000).isSorted();
    }

    var snapshot = new ByteArrayOutputStream();
    cluster.catalogImage().writeTo(snapshot);
    var member =
        new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
    assertThat(member.read(new CatalogQuery.ReadManifest(table)).orElseThrow().files())
        .map(DataFile::partition)
        .isEqualTo(cluster.manifest(table).files().stream().map(DataFile::partition).toList());
  }

  @Test
  void aSingleFileIsInTheOrderOfTheTable() throws IOException {
    makeScans(IN_RANGES, "n", IN_ONE_PARTITION);
    run("COPY scans TO 'file://@/out.csv' (FORMAT csv)");

    assertInOrder(Files.readAllLines(lake.resolve("out.csv")));
  }

  @Test
  void aLimitTakesTheFirstRowsOfTheTableAndAnOrderByStillReadsTheLayout() {
    makeScans(IN_RANGES, "n", IN_ONE_PARTITION);

    assertThat(run("SELECT * FROM scans LIMIT 2 OFFSET 1")).isEqualTo("2|15838\n3|23757");
    assertThat(run("EXPLAIN SELECT * FROM scans LIMIT 2")).doesNotContain("layout by_code");
    for (String query : List.of("ORDER BY code", "ORDER BY code LIMIT 2", "WHERE code < 9")) {
      assertThat(run("EXPLAIN SELECT * FROM scans " + query)).contains("layout by_code");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, code FROM scans",
        "TABLE scans",
        "SELECT * FROM scans WHERE true",
        "SELECT * FROM all_scans",
        "SELECT * FROM (SELECT n, code + 1 FROM scans) s",
        "WITH s AS MATERIALIZED (SELECT * FROM scans) SELECT * FROM s",
        "SELECT * FROM scans FETCH FIRST 100000 ROWS ONLY",
        "SELECT * FROM scans OFFSET 0"
      })
  void otherWaysToReadTheWholeTableKeepItsOrder(String query) {
    makeScans(IN_RANGES, "n", IN_ONE_PARTITION);
    run("CREATE VIEW all_scans AS SELECT * FROM scans");

    assertInOrder(run(query).replace('|', ',').lines().toList());
  }

  private void makeScans(String layout, String order, String secondLayout) {
    run(
        """
        CREATE TABLE scans %s AS SELECT i AS n, i * 7919 %% 100003 AS code
        FROM generate_series(1, %d) g(i) ORDER BY %s;
        ALTER TABLE scans ADD LAYOUT by_code %s SORTED BY (code)
        """
            .formatted(layout, ROWS, order, secondLayout));
  }

  private static void assertInOrder(List<String> lines) {
    assertThat(lines).hasSize(ROWS);
    assertThat(
            IntStream.range(0, ROWS).filter(i -> !lines.get(i).startsWith((i + 1) + ",")).count())
        .as("rows out of place")
        .isZero();
  }
}
