package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubpartitionedTableTest extends InMemoryClusterTestBase {
  private static final String BY_DAY =
      "PARTITIONED BY HASH (k) SUBPARTITIONED BY (at::date) SORTED BY (k)";

  /** A row for each hour from March 1 on, so 24 a day. */
  private static String hours(int from, int to) {
    return "SELECT i AS k, TIMESTAMP '2024-03-01' + i * INTERVAL '1 hour' AS at FROM generate_series(%d, %d) g(i)"
        .formatted(from, to - 1);
  }

  private void makeDays(int days) {
    client.run("CREATE TABLE t " + BY_DAY + " AS " + hours(0, 24 * days));
  }

  @Test
  void eachDayOfEachPartitionIsOneFileHoweverManyDaysThereAre() {
    makeDays(100);
    List<DataFile> files = cluster.manifest("t").files();
    assertThat(files.stream().map(file -> List.of(file.interval(), file.subpartition())))
        .doesNotHaveDuplicates();
    assertThat(
            files.stream()
                .collect(
                    Collectors.groupingBy(
                        DataFile::subpartition, Collectors.summingLong(DataFile::rows)))
                .values())
        .hasSize(100)
        .containsOnly(24L);
    assertThat(client.run("SELECT layout FROM system.tables"))
        .isEqualTo(
            "PARTITIONED BY HASH (k) PARTITIONS 4 SUBPARTITIONED BY (at::date) SORTED BY (k)");
  }

  @Test
  void joinsOnTheHashKeyNeitherShuffleNorSort() {
    makeDays(10);
    client.run(
        "CREATE TABLE u PARTITIONED BY HASH (k) SORTED BY (k) AS SELECT a.k, b.at FROM t a JOIN t b USING (k)");
    assertThat(client.lastJob("shuffled_bytes, sorted_rows, output_rows")).isEqualTo("0|0|240");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      at::date = '2024-03-02'                                       | 24  | 1  | 1
      at >= '2024-03-02' AND at < '2024-03-04'                      | 48  | 2  | 2
      at > '2024-03-02' AND at <= '2024-03-04'                      | 48  | 3  | 1
      at IN ('2024-03-02 05:00', '2024-03-05 05:30')                | 1   | 2  | 0
      at < '2024-03-02' OR at::date = '2024-03-09'                  | 48  | 2  | 2
      at < '2024-03-02' OR k = 100                                  | 25  | 11 | 1
      extract(dow FROM at::date) = 1 AND k > 0                      | 24  | 1  | 0
      at::date IS NULL                                              | 1   | 1  | 1
      NOT (at::date = '2024-03-02' AND k = 24)                      | 240 | 11 | 9
      """)
  void aFilterSelectsDays(String filter, String rows, int daysRead, int daysWhollySelected) {
    makeDays(10);
    client.run("INSERT INTO t VALUES (-1, NULL)");
    assertThat(client.run("SELECT count(*) FROM t WHERE " + filter)).isEqualTo(rows);
    TableManifest table = cluster.manifest("t");
    LogicalPlan plan =
        new StatementBinder(
                TableLookup.of(List.of(table.table())), ClusterShape.even(1, 1, 1), Instant.EPOCH)
            .bind(
                (SqlStatement.Planned) StatementParser.parseOne("SELECT * FROM t WHERE " + filter))
            .root();
    Scan scan = (Scan) plan.inputs().getFirst().operator();
    assertThat(days(table, SubpartitionPruning.mayPass(scan, table))).isEqualTo(daysRead);
    assertThat(days(table, SubpartitionPruning.allPass(scan, table))).isEqualTo(daysWhollySelected);
  }

  private static long days(TableManifest table, Predicate<DataFile> chosen) {
    return table.files().stream().filter(chosen).map(DataFile::subpartition).distinct().count();
  }

  @Test
  void theFilesOfOtherDaysAreNotEvenOpened() {
    makeDays(3);
    Optional<Value> second = Optional.of(ValueTextFormat.parse(DataType.DATE, "2024-03-02"));
    cluster.manifest("t").files().stream()
        .filter(file -> !file.subpartition().equals(second))
        .forEach(
            file ->
                file.holders()
                    .forEach(holder -> cluster.engine().link(holder).store().delete(file.id())));
    assertThat(client.run("SELECT min(k), max(k) FROM t WHERE at::date = '2024-03-02'"))
        .isEqualTo("24|47");
  }

  @Test
  void compactingSplittingAndRenamingKeepTheDaysApart() {
    client.run("CREATE TABLE t (k bigint, at timestamp) " + BY_DAY);
    for (int load = 0; load < 3; load++) {
      client.run("INSERT INTO t " + hours(0, 72));
    }
    client.run("ALTER TABLE t COMPACT");
    assertThat(cluster.manifest("t").files()).hasSize(4 * 3);
    client.run(
        "ALTER TABLE t SPLIT PARTITION 1; ALTER TABLE t RENAME at TO \"When\"; ALTER TABLE t SET SORTED BY (k DESC)");
    assertThat(client.run("SELECT layout FROM system.tables"))
        .contains("SUBPARTITIONED BY (\"When\"::date)");
    assertThat(client.run("SELECT count(*), min(k) FROM t WHERE \"When\" >= '2024-03-03'"))
        .isEqualTo("72|48");
    assertThat(days(cluster.manifest("t"), _ -> true)).isEqualTo(3);
  }

  @Test
  void oneDayIsReplacedOrDroppedWithoutTouchingTheOthers() {
    makeDays(3);
    List<FileId> before = cluster.manifest("t").files().stream().map(DataFile::id).toList();
    client.run(
        "ALTER TABLE t REPLACE SUBPARTITION ('2024-03-02') AS SELECT -k, at FROM t WHERE at::date = '2024-03-02' AND k < 30");
    client.run("ALTER TABLE t DROP SUBPARTITION (DATE '2024-03-01')");
    assertThat(client.lastJob("scanned_rows")).isEqualTo("0");
    client.run("ALTER TABLE t DROP SUBPARTITION (NULL)");
    assertThat(
            client.error("ALTER TABLE t REPLACE SUBPARTITION ('2024-03-03') AS " + hours(48, 73)))
        .startsWith("23514");
    assertThat(client.run("SELECT at::date, count(*), min(k) FROM t GROUP BY 1 ORDER BY 1"))
        .isEqualTo("2024-03-02|6|-29\n2024-03-03|24|48");
    assertThat(cluster.manifest("t").files().stream().map(DataFile::id).filter(before::contains))
        .hasSize(4);
  }

  @Test
  void aReplacementThatLosesToAnInsertAlsoReplacesItsRows() {
    makeDays(2);
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> other.run("INSERT INTO t " + hours(23, 25)));
    client.run("ALTER TABLE t REPLACE SUBPARTITION ('2024-03-01') AS " + hours(0, 1));
    assertThat(client.run("SELECT count(*) FROM t GROUP BY at::date ORDER BY 1"))
        .isEqualTo("1\n25");
  }

  @Test
  void refusesWhatCannotNameAFile() {
    String create = "CREATE TABLE t (k bigint, x double precision, s text) SUBPARTITIONED BY (%s)";
    for (String expression :
        List.of("x", "1", "sum(k)", "rank() OVER (ORDER BY k)", "current_date + k::int")) {
      assertThat(client.error(create.formatted(expression))).as(expression).startsWith("42P16");
    }
    assertThat(client.error(create.formatted("y"))).startsWith("42703");
    assertThat(client.error(create.formatted("k, s"))).startsWith("42601");
    assertThat(
            client.error("CREATE TABLE t SUBPARTITIONED BY (k) AS " + hours(0, 9) + " ORDER BY at"))
        .startsWith("42P16");
    client.run(create.formatted("s"));
    assertThat(client.error("INSERT INTO t VALUES (1, 1, repeat('x', 300))")).startsWith("54000");
  }
}
