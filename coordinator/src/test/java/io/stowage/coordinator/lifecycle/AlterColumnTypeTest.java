package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.TableManifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The values that it gives are compared with PostgreSQL's in {@code column-types.sql}. */
class AlterColumnTypeTest extends InMemoryClusterTestBase {
  private static final String SELF_JOIN =
      "SET broadcast = off; SELECT count(*) FROM t a JOIN t b USING (%s)";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      HASH (k) PARTITIONS 6            | bigint                 | HASH (k) PARTITIONS 6
      HASH (k) PARTITIONS 6            | text                   | HASH (k) PARTITIONS 6
      HASH (k) PARTITIONS 6            | int USING -k           | HASH (k) PARTITIONS 6
      BUCKET (k) PARTITIONS 6          | text                   | BUCKET (k) PARTITIONS 6
      RANGE (k) BOUNDS (100, 500)      | numeric(9,1)           | RANGE (k) BOUNDS (100, 500)
      RANGE (k) BOUNDS (100, 500)      | double precision       | RANGE (k) BOUNDS ('100', '500')
      RANGE (k) BOUNDS (100, 500)      | int USING k + 10000    | RANGE (k) BOUNDS (10
      RANGE (k) BOUNDS (100, 500)      | text                   | RANGE (k) BOUNDS ('
      """)
  void aKeyKeepsItsLayout(String before, String type, String after) {
    create("PARTITIONED BY " + before + " SORTED BY (k)");
    client.run("ALTER TABLE t ALTER k TYPE " + type);
    assertThat(client.run("SELECT layout FROM system.tables"))
        .startsWith("PARTITIONED BY " + after)
        .endsWith("SORTED BY (k)");
    assertThat(client.run("SELECT min(row_count) > 50 FROM system.partitions")).isEqualTo("t");
    assertThat(client.run(SELF_JOIN.formatted("k"))).isEqualTo("1000");
    assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
  }

  @Test
  void aLayoutThatDoesNotFitTheNewTypeIsNamed() {
    create("PARTITIONED BY BUCKET (k) SUBPARTITIONED BY (v % 2)");
    assertThat(client.error("ALTER TABLE t ALTER k TYPE float8"))
        .startsWith("42P16")
        .contains("buckets");
    assertThat(client.error("ALTER TABLE t ALTER v TYPE text"))
        .startsWith("42P16")
        .contains("v\" % 2");
  }

  @Test
  void makingATextLongerWritesNoFile() {
    create("PARTITIONED BY HASH (note)");
    client.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");
    TableManifest before = cluster.manifest("t");
    client.run("ALTER TABLE t ALTER note TYPE varchar(9)");
    assertThat(cluster.manifest("t").files()).isEqualTo(before.files());
    assertThat(cluster.manifest("t").layouts()).isEqualTo(before.layouts());
    client.run("INSERT INTO t VALUES (0, 0, 'abcdefghi'); ALTER TABLE t REFRESH LAYOUT by_v");
    assertThat(client.run("SELECT count(DISTINCT note) FROM t")).isEqualTo("1001");
  }

  @Test
  void onlyTheSecondLayoutsThatStoreTheColumnAreBuiltAgain() {
    create("PARTITIONED BY HASH (k)");
    client.run("ALTER TABLE t ADD LAYOUT by_v (v, k) PARTITIONED BY HASH (v) SORTED BY (v)");
    client.run("ALTER TABLE t ADD LAYOUT by_note (note) PARTITIONED BY HASH (note)");
    client.run("ALTER TABLE t ALTER v TYPE text USING (v % 50)::text, DROP k");
    String behind = "SELECT name, rows_behind FROM system.layouts ORDER BY 1";
    assertThat(client.run(behind)).isEqualTo("by_note|0\nby_v|1000");
    assertThat(client.run(SELF_JOIN.formatted("v"))).isEqualTo("20000");

    client.run("ALTER TABLE t REFRESH LAYOUT by_v");
    for (String key : new String[] {"v", "note"}) {
      assertThat(client.run(SELF_JOIN.formatted(key)))
          .isEqualTo(key.equals("v") ? "20000" : "1000");
      assertThat(Long.parseLong(client.lastJob("shuffled_bytes"))).isLessThan(500);
    }
  }

  @Test
  void grantsAndCommentsStayAndViewsAreInTheWay() {
    create("");
    cluster.first().connect("bob").run("CREATE USER eve; GRANT SELECT ON t TO eve");
    client.run("COMMENT ON COLUMN t.v IS 'kept'; CREATE VIEW w AS SELECT k, note FROM t");
    assertThat(client.error("ALTER TABLE t ALTER k TYPE bigint"))
        .startsWith("0A000")
        .contains("\"w\"");
    assertThat(client.error("ALTER TABLE t ALTER note TYPE text")).startsWith("0A000");
    client.run("ALTER TABLE t ALTER v TYPE text");

    SessionTestClient eve = cluster.first().connect("eve");
    assertThat(eve.run("SELECT max(v) FROM t")).isEqualTo("99");
    assertThat(eve.error("ALTER TABLE t ALTER v TYPE int USING 0")).startsWith("42501");
    assertThat(client.run("SELECT col_description('t'::regclass, 2)")).isEqualTo("kept");
    assertThat(client.run("SELECT count(*) FROM w")).isEqualTo("1000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      INSERT INTO t VALUES (0, 500)                         | 100000
      DELETE FROM t WHERE v = 99                            | 97020
      ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v) | 99000
      """)
  void itIsRunAgainAfterAWriteThatCameFirst(String write, String sum) {
    create("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Commit.class, () -> other.run(write));
    client.run("ALTER TABLE t ALTER v TYPE float8 USING v * 2");
    assertThat(client.run("SELECT sum(s) FROM (SELECT sum(v) AS s FROM t GROUP BY v) g"))
        .isEqualTo(sum);
    assertThat(client.run("SELECT count(*) FROM system.layouts WHERE rows_behind = 0"))
        .isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (0, 2.5)", "UPDATE t SET v = 2.5 WHERE k = 1"})
  void aWriteThatLosesToItTakesTheNewType(String write) {
    create("PARTITIONED BY HASH (k)");
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class, () -> other.run("ALTER TABLE t ALTER v TYPE float8"));
    client.run(write);
    assertThat(client.run("SELECT count(*) FROM t WHERE v = 2.5")).isEqualTo("1");
  }

  private void create(String layout) {
    client.run(
        "CREATE TABLE t %s AS SELECT i AS k, i %% 100 AS v, i::varchar(4) AS note FROM generate_series(1, 1000) g(i)"
            .formatted(layout));
  }
}
