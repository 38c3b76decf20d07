package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Layouts that store a join: added by hand, read, made stale, and chosen by the system. */
class StoredJoinTest extends InMemoryClusterTestBase {
  /** The tables are joined in place, and the window then needs their rows by depot. */
  private static final String QUERY =
      """
      SELECT count(*), sum(n * cost), sum(price)
      FROM (SELECT cost, price, row_number() OVER (PARTITION BY depot ORDER BY leg) AS n
            FROM shipments s JOIN legs l ON l.shipment = s.id
            WHERE s.price > 0 AND l.cost / s.price < 50) AS numbered
      """;

  private static final String ADD =
      """
      ALTER TABLE legs ADD LAYOUT by_depot (cost, shipments.price) JOIN shipments ON id = legs.shipment
      PARTITIONED BY HASH (depot) SORTED BY (depot, leg)
      """;

  private static final String READ = "Scan legs layout by_depot";

  @BeforeEach
  void makeTables() {
    makeTables(6000);
  }

  @Test
  void readingOneMovesAndSortsNothingAndTheNaivePlanStillJoins() {
    String answer = client.run(QUERY);
    client.run(ADD);

    assertThat(client.run("EXPLAIN " + QUERY))
        .contains(READ, "of legs joined with shipments is stored")
        .doesNotContain("Join", "Repartition");
    assertThat(client.run(QUERY)).isEqualTo(answer);
    assertThat(client.lastJob("shuffled_bytes < 1000, sorted_rows")).isEqualTo("t|0");
    for (String setting : List.of("planner = naive", "planner = blind", "second_layouts = off")) {
      SessionTestClient other = cluster.connect();
      other.run("SET " + setting);
      assertThat(other.run("EXPLAIN " + QUERY)).contains("Join").doesNotContain(READ);
      assertThat(other.run(QUERY)).isEqualTo(answer);
    }
    assertThat(client.run("SELECT columns, joined_with, rows_behind, reads FROM system.layouts"))
        .isEqualTo("cost, price, depot, leg|\"shipments\" ON \"shipment\" = \"id\"|0|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO legs VALUES (-1, 5, 7, 3, NULL)",
        "INSERT INTO shipments VALUES (5, 9, 'again')",
        "DELETE FROM legs WHERE cost = 3",
        "DELETE FROM shipments WHERE price = 3",
        "UPDATE shipments SET price = 4 WHERE id < 100",
        "MERGE INTO shipments s USING (VALUES (7)) AS v(id) ON s.id = v.id WHEN MATCHED THEN UPDATE SET price = 5",
        "TRUNCATE shipments; INSERT INTO shipments VALUES (5, 9, 'only')",
        "ALTER TABLE shipments RENAME TO old; CREATE TABLE shipments PARTITIONED BY HASH (id) AS SELECT * FROM old WHERE id > 9",
        "ALTER TABLE legs ADD COLUMN extra INTEGER; ALTER TABLE legs DROP COLUMN van",
        "ALTER TABLE legs ALTER depot TYPE text",
        "ALTER TABLE shipments ALTER price TYPE numeric(9, 1) USING price + 0.5",
        "ALTER TABLE shipments DROP COLUMN price; ALTER TABLE shipments ADD COLUMN price INTEGER DEFAULT 2",
        "ALTER TABLE legs RENAME cost TO x; ALTER TABLE legs RENAME shipment TO cost; ALTER TABLE legs RENAME x TO shipment",
        "CREATE OR REPLACE TABLE shipments PARTITIONED BY HASH (id) AS SELECT note, price + 1 AS price, id FROM shipments",
      })
  void aChangeOfEitherTableMakesItStaleUntilItIsRefreshed(String change) {
    client.run(ADD);
    client.run(change);
    String answer = withoutLayouts(QUERY);

    assertThat(client.run("EXPLAIN " + QUERY)).doesNotContain(READ);
    assertThat(client.run(QUERY)).isEqualTo(answer);
    assertThat(client.run("SELECT rows_behind > 0 FROM system.layouts")).isEqualTo("t");

    client.run("ALTER TABLE legs REFRESH LAYOUT by_depot");
    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);
    assertThat(client.run(QUERY)).isEqualTo(answer);
  }

  @ParameterizedTest
  @ValueSource(strings = {"legs VALUES (-1, 5, 7, 3, NULL)", "shipments VALUES (5, 9, 'again')"})
  void beginSeesAnInsertIntoEitherTable(String rows) {
    client.run(ADD);
    String before = client.run(QUERY);
    SessionTestClient other = elsewhere();
    cluster.first().before(JobCatalogCommand.Submit.class, () -> other.run("INSERT INTO " + rows));

    assertThat(client.run(QUERY)).isNotEqualTo(before).isEqualTo(withoutLayouts(QUERY));
  }

  @Test
  void anInsertDuringTheBuildLeavesItStale() {
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> other.run("INSERT INTO shipments VALUES (5, 9, 'again')"));
    client.run(ADD);

    assertThat(client.run("EXPLAIN " + QUERY))
        .doesNotContain(READ)
        .contains("one of its tables has changed since it was built");
  }

  @Test
  void compactionKeepsItCurrent() {
    client.run(
        "INSERT INTO shipments VALUES (5, 9, 'again'); INSERT INTO legs VALUES (-1, 5, 7, 3, NULL);"
            + ADD);
    client.run(
        "ALTER TABLE legs COMPACT; ALTER TABLE shipments COMPACT; ALTER TABLE legs COMPACT LAYOUT by_depot");

    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);
    assertThat(client.run(QUERY)).isEqualTo(withoutLayouts(QUERY));
  }

  @Test
  void itServesNoOtherJoin() {
    client.run(ADD);

    for (String other :
        List.of(
            QUERY.replace(" JOIN ", " LEFT JOIN ").replace("WHERE", "AND"),
            QUERY.replace("l.shipment = s.id", "l.leg = s.id"),
            QUERY.replace("l.shipment = s.id", "l.shipment = s.id AND l.leg = s.price"),
            QUERY.replace("l.shipment = s.id", "l.shipment IS NOT DISTINCT FROM s.id"),
            QUERY.replace("s.price > 0", "s.price > 0 AND s.note <> 'x'"))) {
      assertThat(client.run("EXPLAIN " + other)).doesNotContain(READ);
    }
  }

  @Test
  void frequentNullsAreOmittedAndOnlyQueriesThatDropThemReadIt() {
    client.run(
        "ALTER TABLE legs ADD LAYOUT by_van JOIN shipments ON shipment = id PARTITIONED BY HASH (van)");
    String all = QUERY.replace("BY depot", "BY van");
    String driven = all.replace("WHERE", "WHERE van > 0 AND");

    assertThat(client.run("SELECT omitted_keys FROM system.layouts")).isEqualTo("1");
    assertThat(client.run("EXPLAIN " + all)).doesNotContain("Scan legs layout by_van");
    assertThat(client.run("EXPLAIN " + driven)).contains("Scan legs layout by_van");
    assertThat(client.run(driven)).isEqualTo(withoutLayouts(driven));
  }

  @Test
  void addingRefreshingAndSeeingOneNeedRightsOnBothTables() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve; ALTER TABLE legs OWNER TO eve");
    SessionTestClient eve = cluster.first().connect("eve");
    assertThatThrownBy(() -> eve.run(ADD)).hasMessageContaining("permission denied");

    admin.run("GRANT SELECT ON shipments TO eve");
    eve.run(ADD);
    assertThat(eve.run("SELECT name FROM system.layouts")).isEqualTo("by_depot");

    admin.run("REVOKE SELECT ON shipments FROM eve");
    assertThat(eve.run("SELECT name FROM system.layouts")).isEmpty();
    for (String sql : List.of(QUERY, "ALTER TABLE legs REFRESH LAYOUT by_depot")) {
      assertThatThrownBy(() -> eve.run(sql)).hasMessageContaining("permission denied");
    }
    for (String name : List.of("legs.by_depot", "\".legs..by_depot\"")) {
      for (SessionTestClient user : List.of(eve, admin)) {
        assertThatThrownBy(() -> user.run("SELECT 1 FROM legs, " + name + " AS stored"))
            .hasMessageMatching("(?s).*(does not exist|dot).*");
      }
    }
    eve.run("ALTER TABLE legs DROP LAYOUT by_depot");
  }

  @Test
  void mistakesAreExplained() {
    UnaryOperator<String> add =
        join -> "ALTER TABLE legs ADD LAYOUT x JOIN " + join + " PARTITIONED BY HASH (depot)";
    Map.of(
            "legs USING (leg)", "with itself",
            "shipments USING (shipment)", "must be a column of",
            "shipments ON shipment = note", "without a cast",
            "nothing USING (leg)", "does not exist")
        .forEach(
            (join, error) ->
                assertThatThrownBy(() -> client.run(add.apply(join))).hasMessageContaining(error));

    client.run(ADD + "; DROP TABLE shipments");
    assertThatThrownBy(() -> client.run("ALTER TABLE legs REFRESH LAYOUT by_depot"))
        .hasMessageContaining("drop the layout");
  }

  @Test
  void theJoinThatExplainProposesCanBeAddedAsItIsPrinted() {
    String marker = "would remove this exchange: ";
    String plan = client.run("EXPLAIN " + QUERY);
    String proposal =
        plan.substring(plan.indexOf(marker) + marker.length()).lines().findFirst().orElseThrow();
    client.run("ALTER TABLE legs ADD LAYOUT by_depot " + proposal);

    assertThat(client.run("EXPLAIN " + QUERY))
        .contains(READ)
        .doesNotContain("Repartition", "Sort [");
  }

  @Test
  void theSystemBuildsOneDropsItWhenStaleAndBuildsItSoonerOnceItHasPaid() {
    makeTables(200_000);
    String layouts = "SELECT name, columns FROM system.layouts WHERE automatic";
    String answer = client.run(QUERY);
    runAndMaintain(2);
    assertThat(client.run(layouts)).isEmpty();

    runAndMaintain(3);
    assertThat(client.run(layouts)).isEqualTo("auto_with_shipments_depot|leg, depot, cost, price");
    assertThat(client.run(QUERY)).isEqualTo(answer);
    assertThat(client.lastJob("shuffled_bytes < 1000")).isEqualTo("t");

    runAndMaintain(3);
    client.run("INSERT INTO shipments VALUES (5, 9, 'again')");
    runAndMaintain(1);
    assertThat(client.run(layouts)).isEmpty();
    runAndMaintain(2);
    assertThat(client.run(layouts)).isNotEmpty();
  }

  @Test
  void theSystemBuildsNoneOverATableThatChangesBetweenRuns() {
    makeTables(200_000);
    for (int day = 0; day < 8; day++) {
      client.run("INSERT INTO shipments VALUES (-1, 9, 'new')");
      runAndMaintain(1);
    }
    assertThat(client.run("SELECT name FROM system.layouts")).isEmpty();
  }

  @Test
  void theSystemRefreshesOneThatAUserAddedToEitherTableOnceThatRepays() {
    makeTables(200_000);
    client.run(
        "ALTER TABLE shipments ADD LAYOUT mine (price, cost, leg) JOIN legs ON id = shipment PARTITIONED BY HASH (depot)");
    client.run("INSERT INTO legs VALUES (-1, 5, 7, 3, NULL)");
    String layouts = "SELECT name, rows_behind > 0 FROM system.layouts";

    runAndMaintain(1);
    assertThat(client.run(layouts)).isEqualTo("mine|t");
    runAndMaintain(5);
    assertThat(client.run(layouts)).isEqualTo("mine|f");
  }

  @Test
  void theAdvisorProposesOneAndPredictsItsSaving() {
    makeTables(200_000);
    client.run((QUERY + ";").repeat(8));
    long moved = Long.parseLong(client.lastJob("shuffled_bytes"));

    assertThat(Long.parseLong(client.run("SELECT saved_bytes FROM system.advice")))
        .isBetween(8 * moved * 9 / 10, 8 * moved);
    client.run(client.run("SELECT statement FROM system.advice"));
    client.run(QUERY);
    assertThat(client.lastJob("shuffled_bytes < 1000")).isEqualTo("t");
  }

  /** A sixth of the shipments have a price of zero, and nine legs in ten have no van. */
  @ParameterizedTest
  @CsvSource({"naive, 0", "aware, 2"})
  void theRightJoinIsPutBackIfOneTableIsReadTwice(String planner, int stalePlans) {
    String query =
        "SELECT s.id, count(*) FROM legs a JOIN shipments s ON a.shipment = s.id JOIN legs b ON b.shipment = s.id GROUP BY 1 ORDER BY 1 LIMIT 1";
    client.run(
        """
        CREATE OR REPLACE TABLE legs PARTITIONED BY HASH (id) AS SELECT i AS id, i % 50000 AS shipment FROM generate_series(1, 100000) g(i);
        CREATE OR REPLACE TABLE shipments PARTITIONED BY HASH (price) AS SELECT i AS id, i % 1100 AS price FROM generate_series(1, 50000) g(i);
        ALTER TABLE shipments ADD LAYOUT j (id, price) JOIN legs ON id = legs.shipment PARTITIONED BY HASH (id);
        """);
    client.run("SET planner = " + planner);
    SessionTestClient other = elsewhere();
    AtomicInteger begins = new AtomicInteger();
    cluster.first().interceptor =
        (request, call) -> {
          if ((request instanceof JobCatalogCommand.Submit
                  || request instanceof JobCatalogCommand.Begin)
              && begins.getAndIncrement() < stalePlans) {
            other.run("INSERT INTO legs VALUES (0, -1); ALTER TABLE shipments REFRESH LAYOUT j");
          }
          return call.get();
        };

    assertThat(client.run(query)).isEqualTo("1|4");
    assertThat(begins).hasValue(stalePlans + 1);
    assertThat(client.run(query.replace(", count(*)", "").replace("GROUP BY 1", "")))
        .isEqualTo("1");
  }

  @Test
  void compactingThePartnerErasesItsDeletedRowsFromTheJoin() {
    client.run(ADD);
    client.run("ALTER TABLE shipments COMPACT");
    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);

    client.run("DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments COMPACT");
    assertThat(cluster.manifest("legs").part(new TablePart.InLayout("by_depot")).files()).isEmpty();
    assertThat(client.run(QUERY)).isEqualTo(withoutLayouts(QUERY));

    client.run("ALTER TABLE legs REFRESH LAYOUT by_depot");
    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);
    assertThat(client.run(QUERY)).isEqualTo(withoutLayouts(QUERY));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments COMPACT; COMMIT",
        "ALTER TABLE shipments RENAME TO old; DELETE FROM old WHERE id = 7; ALTER TABLE old COMPACT",
        "ALTER TABLE shipments SET PARTITIONED BY HASH (id) PARTITIONS 3; ALTER TABLE shipments RENAME TO old; COMMIT; DELETE FROM old WHERE id = 7; ALTER TABLE old COMPACT",
        "BEGIN; DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments COMPACT; ALTER TABLE shipments RENAME TO old; ALTER TABLE old RENAME TO older; COMMIT",
        "CREATE SCHEMA yard; BEGIN; DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments COMPACT; ALTER TABLE shipments SET SCHEMA yard; COMMIT",
        "CREATE SCHEMA yard; BEGIN; DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments SET SCHEMA yard; ALTER TABLE yard.shipments COMPACT; ALTER SCHEMA yard RENAME TO dock; COMMIT",
        "BEGIN; DELETE FROM legs; ALTER TABLE legs COMPACT; ALTER TABLE legs RENAME TO old; COMMIT; ALTER TABLE old RENAME TO legs"
      })
  void thePartnersRowsAreErasedAlsoInATransactionOrUnderAnotherName(String erasure) {
    client.run(ADD);
    client.run(erasure);
    compactInBackground();

    assertThat(cluster.manifest("legs").part(new TablePart.InLayout("by_depot")).files()).isEmpty();
  }

  @Test
  void compactingAnotherTableSparesAJoinThatCanBecomeCurrentAgain() {
    client.run(ADD);
    client.run("ALTER TABLE shipments RENAME TO old");
    client.run("CREATE TABLE other AS SELECT 1 AS k");
    client.run("ALTER TABLE other COMPACT");
    compactInBackground();
    client.run("ALTER TABLE old RENAME TO shipments");

    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);
  }

  @Test
  void anErasureThatIsRolledBackLeavesTheJoin() {
    client.run(ADD);
    client.run(
        "BEGIN; DELETE FROM shipments WHERE id = 7; ALTER TABLE shipments COMPACT; ROLLBACK");
    compactInBackground();

    assertThat(client.run("EXPLAIN " + QUERY)).contains(READ);
  }

  @Test
  void compactingThePartnerSucceedsIfTheJoinIsDroppedMeanwhile() {
    client.run(ADD);
    client.run("DELETE FROM shipments WHERE id = 7");
    SessionTestClient other = elsewhere();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.FindUnmetGoals) {
            other.run("ALTER TABLE legs DROP LAYOUT IF EXISTS by_depot");
          }
          return reply;
        };

    assertThat(client.run("ALTER TABLE shipments COMPACT")).isEqualTo("ALTER TABLE");
  }

  @Test
  void theDemandForOneIsForgottenWhenAnOlderTableTakesThePartnersName() {
    client.run("CREATE TABLE narrow AS SELECT 1::bigint AS id");
    makeTables(400_000);
    client.run((QUERY + ";").repeat(2));
    client.run("DROP TABLE shipments; ALTER TABLE narrow RENAME TO shipments");
    maintainLayouts();

    assertThat(client.run("SELECT count(*) FROM system.layouts WHERE joined_with IS NOT NULL"))
        .isEqualTo("0");
  }

  private void makeTables(int legs) {
    client.run(
        """
        CREATE OR REPLACE TABLE shipments PARTITIONED BY HASH (id) AS
        SELECT i AS id, i %% 6 AS price, md5(i::text) AS note FROM generate_series(1, %1$d / 2) g(i);
        CREATE OR REPLACE TABLE legs PARTITIONED BY HASH (shipment) AS
        SELECT i AS leg, i / 2 AS shipment, i * 31 %% 1999 AS depot, i %% 97 AS cost,
               CASE WHEN i %% 10 = 0 THEN i END AS van
        FROM generate_series(1, %1$d) g(i)
        """
            .formatted(legs));
  }

  private String withoutLayouts(String query) {
    SessionTestClient other = cluster.connect();
    other.run("SET second_layouts = off");
    return other.run(query);
  }

  private void runAndMaintain(int runs) {
    client.run((QUERY + ";").repeat(runs));
    maintainLayouts();
  }
}
