package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.table.DataFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was deleted or dropped must leave every copy on the workers' disks. */
class ErasureTest extends InMemoryClusterTestBase {
  private static final String SECRET = "zq8secret4kx";
  private static final String PEOPLE =
      "CREATE TABLE people %s AS SELECT i AS id, i %% 7 AS depot, CASE WHEN i = 7 THEN '"
          + SECRET
          + "' ELSE 'x' END AS name FROM generate_series(1, 100) i";
  private static final String TOTALS = "SELECT count(*), sum(id), sum(depot) FROM people";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNPARTITIONED PARTITIONS 1",
        "PARTITIONED BY HASH (id) PARTITIONS 4 SORTED BY (id)",
        "PARTITIONED BY HASH (name) PARTITIONS 3",
        "PARTITIONED BY RANGE (name) BOUNDS ('y') SORTED BY (name, id)",
        "PARTITIONED BY HASH (id) SUBPARTITIONED BY (depot)",
        "REPLICATED"
      })
  void aDroppedColumnLeavesAllCopiesOfTheTableAndOfItsLayouts(String layout) throws IOException {
    client.run(PEOPLE.formatted(layout));
    client.run("ALTER TABLE people ADD LAYOUT by_depot PARTITIONED BY HASH (depot)");
    client.run("INSERT INTO people VALUES (101, 1, '%s')".formatted(SECRET));
    String totals = client.run(TOTALS);
    client.run("ALTER TABLE people DROP COLUMN name");
    assertThat(cluster.keptFilesWith(SECRET)).hasSizeGreaterThanOrEqualTo(6);

    client.run("ALTER TABLE people COMPACT");

    assertThat(cluster.keptFilesWith(SECRET)).isEmpty();
    assertThat(client.run(TOTALS)).isEqualTo(totals);
    assertThat(client.run("SELECT count(*) FROM system.layouts WHERE bytes > 0")).isEqualTo("1");
  }

  @Test
  void aDroppedColumnLeavesTheJoinThatAnotherUsersTableStores() throws IOException {
    client.run(PEOPLE.formatted("PARTITIONED BY HASH (id)"));
    cluster
        .first()
        .connect("bob")
        .run(
            """
        CREATE TABLE visits AS SELECT i AS visit, i % 50 AS person FROM generate_series(1, 200) i;
        ALTER TABLE visits ADD LAYOUT named JOIN people ON person = people.id PARTITIONED BY HASH (visit)
        """);

    client.run("ALTER TABLE people DROP COLUMN name; ALTER TABLE people COMPACT");

    assertThat(cluster.keptFilesWith(SECRET)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE people SET depot = 9 WHERE id = 1",
        "ALTER TABLE people ADD COLUMN age INTEGER",
        "INSERT INTO people VALUES (101, 1, 'y')",
        "UPDATE people SET depot = 9 WHERE id = 1; ALTER TABLE people RENAME TO persons"
      })
  void whatACommitBringsBackIsErasedAgain(String write) throws IOException {
    client.run(PEOPLE.formatted("UNPARTITIONED PARTITIONS 1"));
    client.run("DELETE FROM people WHERE id = 7");
    SessionTestClient open = elsewhere();
    open.run("BEGIN; " + write);
    client.run("ALTER TABLE people COMPACT");
    assertThat(cluster.keptFilesWith(SECRET)).isNotEmpty();

    open.run("COMMIT");
    compactInBackground();

    assertThat(cluster.keptFilesWith(SECRET)).isEmpty();
  }

  @Test
  void aCompactThatFindsNothingToDoStillReachesAnOpenTransaction() throws IOException {
    client.run(PEOPLE.formatted("UNPARTITIONED PARTITIONS 1"));
    client.run("DELETE FROM people WHERE id = 7");
    for (int i = 0; i < 3; i++) {
      client.run("INSERT INTO people VALUES (0, 0, 'y')");
    }
    SessionTestClient open = elsewhere();
    open.run("BEGIN; UPDATE people SET depot = 9 WHERE id = 1");
    compactInBackground();
    assertThat(cluster.manifest("people").files()).hasSize(1);

    client.run("ALTER TABLE people COMPACT");
    open.run("COMMIT");

    assertThat(cluster.catalog().call(new CatalogQuery.FindUnmetGoals("people"))).isNotEmpty();
    compactInBackground();
    assertThat(cluster.keptFilesWith(SECRET)).isEmpty();
  }

  @Test
  void aGoalThatIsMetCausesNoMoreWork() {
    client.run(PEOPLE.formatted("UNPARTITIONED PARTITIONS 1"));
    List<DataFile> written = cluster.manifest("people").files();
    client.run("ALTER TABLE people ADD COLUMN age INTEGER; ALTER TABLE people COMPACT");
    client.run("DELETE FROM people WHERE id = 7");

    compactInBackground();

    assertThat(cluster.manifest("people").files())
        .extracting(DataFile::id)
        .containsExactly(written.getFirst().id());
  }

  @Test
  void aTemporaryTableIsErasedToo() throws IOException {
    client.run(PEOPLE.formatted("").replace("CREATE", "CREATE TEMPORARY"));
    client.run("ALTER TABLE people DROP COLUMN name; ALTER TABLE people COMPACT");

    assertThat(cluster.keptFilesWith(SECRET)).isEmpty();
  }
}
