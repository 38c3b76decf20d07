package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.TableManifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SplitPartitionStatementTest extends InMemoryClusterTestBase {
  private static final String ROWS =
      "SELECT row_count FROM system.partitions WHERE table_name = 't' ORDER BY partition_index";

  @Test
  void aHashSplitRewritesOnePartitionAndStillJoinsInPlace() {
    makeT("PARTITIONED BY HASH (k) PARTITIONS 4 SORTED BY (k)");
    TableManifest before = cluster.manifest("t");
    client.run("ALTER TABLE t SPLIT PARTITION 1");
    assertThat(client.lastJob("shuffled_bytes, sorted_rows, retries, output_rows"))
        .isEqualTo("0|0|0|" + before.files().get(1).rows());
    TableManifest after = cluster.manifest("t");
    assertThat(after.table().layoutVersion()).isGreaterThan(before.table().layoutVersion());
    assertThat(after.files())
        .hasSize(5)
        .filteredOn(file -> file.id().attempt() == before.files().getFirst().id().attempt())
        .hasSize(3);
    assertThat(rowsInPlace("t")).isEqualTo("1000");
  }

  @Test
  void aSplitAtASliceEdgeWritesNothing() {
    makeT("PARTITIONED BY HASH (k) PARTITIONS 1");
    client.run("ALTER TABLE t SPLIT PARTITION 0");
    assertThat(client.lastJob("scanned_rows")).isEqualTo("0");
    assertThat(client.run(ROWS).lines()).hasSize(2);
  }

  @Test
  void aRangeSplitsAtItsMedian() {
    makeT("PARTITIONED BY RANGE (k DESC) BOUNDS (400) SORTED BY (k DESC)");
    client.run("ALTER TABLE t SPLIT PARTITION 0");
    assertThat(client.lastJob("retries")).isEqualTo("0");
    assertThat(client.run(ROWS)).isEqualTo("300\n300\n400");
    assertThat(client.run("SELECT k FROM t"))
        .isEqualTo(client.run("SELECT k FROM t ORDER BY k + 0 DESC"));
  }

  @Test
  void aRangeWithNoRoomForABoundCannotBeSplit() {
    makeT("PARTITIONED BY RANGE (v) BOUNDS (2)");
    client.run("ALTER TABLE t SPLIT PARTITION 0");
    assertThat(client.run(ROWS)).isEqualTo("100\n100\n800");
    assertThat(client.error("ALTER TABLE t SPLIT PARTITION 1"))
        .contains("no room for another bound");
    assertThat(client.error("ALTER TABLE t SPLIT PARTITION 3")).contains("0 to 2");
  }

  @Test
  void anUnpartitionedTableGainsAPartition() {
    client.run(
        "CREATE TABLE t UNPARTITIONED PARTITIONS 1 AS SELECT i AS k FROM generate_series(1, 100000) g(i)");
    client.run("ALTER TABLE t SPLIT PARTITION 0");
    assertThat(client.run(ROWS).lines().map(Long::valueOf))
        .hasSize(2)
        .allMatch(rows -> rows > 40_000);
    assertThat(client.run("SELECT sum(k) FROM t")).isEqualTo("5000050000");
  }

  @Test
  void aSmallUnpartitionedTableIsLoadedAndSplitEvenly() {
    makeT("UNPARTITIONED PARTITIONS 5 SORTED BY (v)");
    assertThat(client.run(ROWS)).isEqualTo("200\n200\n200\n200\n200");
    client.run("ALTER TABLE t SPLIT PARTITION 1");
    assertThat(client.run(ROWS)).isEqualTo("200\n100\n100\n200\n200\n200");
    assertThat(client.run("SELECT count(DISTINCT k) FROM t")).isEqualTo("1000");
  }

  @ParameterizedTest
  @CsvSource({"0, ASC", "3, ASC", "1, DESC"})
  void aTableThatHasLostAPartitionKeyIsStillReadInOrder(int partition, String direction) {
    String rows = " FROM generate_series(1, 10000) g(i) ORDER BY v " + direction;
    client.run(
        "CREATE TABLE t PARTITIONED BY RANGE (v %s, k) PARTITIONS 4 AS SELECT i / 100 AS v, i AS k %s, k"
            .formatted(direction, rows));
    client.run("ALTER TABLE t DROP COLUMN k; ALTER TABLE t SPLIT PARTITION " + partition);
    assertThat(client.run(ROWS)).hasLineCount(5);
    assertThat(client.run("SELECT * FROM t")).isEqualTo(client.run("SELECT i / 100 AS v" + rows));
  }

  @Test
  void aTableKeepsAnOrderOnColumnsThatItLacks() {
    String query = "SELECT i FROM generate_series(1, 100000) g(i) ORDER BY md5(i::text)";
    client.run("CREATE TABLE t AS " + query);
    client.run("ALTER TABLE t SPLIT PARTITION 0;".repeat(3) + "ALTER TABLE t SPLIT PARTITION 1");

    assertThat(client.run("SELECT * FROM t").equals(client.run(query))).as("in order").isTrue();
  }

  @Test
  void aTableMadeInOrderIsStillReadInOrder() {
    String query =
        "SELECT i % 7 AS v, i AS k FROM generate_series(1, 10000) g(i) ORDER BY v DESC, k";
    client.run("CREATE TABLE t UNPARTITIONED PARTITIONS 1 AS " + query);
    client.run("ALTER TABLE t SPLIT PARTITION 0; ALTER TABLE t SPLIT PARTITION 0");
    assertThat(client.run(ROWS)).isEqualTo("2500\n2500\n5000");
    assertThat(client.run("SELECT * FROM t")).isEqualTo(client.run(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "INTEGER | 5",
        "DATE | '2024-02-01'",
        "TEXT | 'm'",
        "DECIMAL(5, 2) | 1.25",
        "DOUBLE | 0.5"
      })
  void anEmptyRangeIsSplitNextToItsEnd(String type, String bound) {
    client.run("CREATE TABLE t (k %s) PARTITIONED BY RANGE (k) BOUNDS (%s)".formatted(type, bound));
    client.run("ALTER TABLE t SPLIT PARTITION 1; ALTER TABLE t SPLIT PARTITION 0");
    client.run("INSERT INTO t SELECT CAST(%s AS %s)".formatted(bound, type));
    assertThat(client.run(ROWS)).isEqualTo("0\n0\n1\n0");
  }

  @Test
  void aLayoutIsChangedWithoutChangingRows() {
    makeT("PARTITIONED BY RANGE (v)");
    client.run("ALTER TABLE t SET PARTITIONED BY HASH (k) PARTITIONS 3 SORTED BY (k)");
    assertThat(client.run("SELECT partitions, row_count FROM system.tables WHERE name = 't'"))
        .isEqualTo("3|1000");
    assertThat(rowsInPlace("t")).isEqualTo("1000");
  }
}
