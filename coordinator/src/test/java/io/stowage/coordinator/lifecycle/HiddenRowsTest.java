package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann shares some rows of {@code staff} with Eve, who tries to learn the pin of the row 3. */
class HiddenRowsTest extends InMemoryClusterTestBase {
  private static final String JOINED =
      "SELECT s.id, s.pin FROM staff s JOIN allowed a ON a.id = s.id WHERE a.who = current_user";
  private static final List<String> VIEWS =
      List.of(
          JOINED,
          "SELECT id, pin FROM staff WHERE id * 2 IN (4, 8)",
          "SELECT id, pin FROM staff WHERE id IN (SELECT id FROM allowed)",
          "SELECT id, min(pin) AS pin FROM staff GROUP BY id HAVING max(id) IN (2, 4)",
          "WITH few AS (" + JOINED + ") TABLE few",
          JOINED + " UNION ALL SELECT id, pin FROM staff WHERE id < 0");

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void share() {
    admin =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED).connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
    client.run(
        """
        CREATE TABLE staff PARTITIONED BY RANGE (pin) PARTITIONS 4 SORTED BY (pin) AS
          SELECT i AS id, CASE WHEN i IN (2, 4) THEN 'open' ELSE 'secret' END || i AS pin
          FROM generate_series(1, 3000) g(i);
        CREATE TABLE allowed AS SELECT 'eve' AS who, i AS id FROM generate_series(2, 4, 2) g(i);
        CREATE VIEW mine AS %s;
        GRANT SELECT ON mine TO eve"""
            .formatted(JOINED));
  }

  @Test
  void noExpressionOfTheReaderSeesAHiddenRow() {
    eve.run("CREATE TABLE probe AS SELECT 2 AS k; CREATE VIEW wrapped AS TABLE mine");
    String fails = "CASE WHEN pin = 'secret3' THEN 2147483647 + id ELSE id END";
    for (String view : VIEWS) {
      client.run("CREATE OR REPLACE VIEW mine AS " + view);
      for (String query :
          List.of(
              "SELECT count(*) FROM mine WHERE %s = 2",
              "SELECT count(*) FROM wrapped WHERE %s = 2",
              "SELECT count(*) FROM mine JOIN probe ON %s = k",
              "SELECT count(*) FROM probe WHERE EXISTS (SELECT 1 FROM mine WHERE %s = k)",
              "SELECT (SELECT count(*) FROM mine WHERE %s <= k) FROM probe",
              "SELECT count(*) FROM (SELECT %s AS x FROM mine) m JOIN probe ON x = k",
              "WITH m AS (SELECT * FROM mine WHERE %s = 2) SELECT count(*) FROM m a, m b")) {
        assertThat(eve.run(query.formatted(fails))).as("%s over %s", query, view).isEqualTo("1");
      }
      assertThat(eve.run("UPDATE probe SET k = id FROM mine WHERE %s = k".formatted(fails)))
          .isEqualTo("UPDATE 1");
    }
  }

  @Test
  void aJobsFiguresAreTheSameForARightGuessAndAWrongOne() {
    List<String> figures =
        List.of("secret3", "zzzzzzz", "aaaaaaa").stream()
            .map(
                guess -> {
                  assertThat(eve.run("SELECT id FROM mine WHERE pin = '%s'".formatted(guess)))
                      .isEmpty();
                  return eve.lastJob("naive_bytes");
                })
            .toList();
    assertThat(figures).containsOnly(figures.getFirst());
  }

  @Test
  void plainConditionsPruneTheViewsTables() {
    client.run(
        """
        CREATE TABLE scans PARTITIONED BY HASH (id) SUBPARTITIONED BY (at::date) AS
          SELECT i AS id, i % 5 AS depot, TIMESTAMP '2024-03-01' + i % 10 * INTERVAL '1 day' + i * INTERVAL '1 s' AS at
          FROM generate_series(1, 2000) g(i)""");
    for (String view :
        List.of(
            "SELECT * FROM scans WHERE depot = 2",
            "SELECT s.* FROM scans s JOIN allowed a ON a.id = depot WHERE who = current_user",
            "SELECT at, count(*) AS id FROM scans WHERE depot IN (SELECT id FROM allowed) GROUP BY at")) {
      client.run("CREATE VIEW north AS %s; GRANT SELECT ON north TO eve".formatted(view));
      for (String day :
          List.of("at::date = '2024-03-03'", "at >= '2024-03-03' AND at < '2024-03-04'")) {
        assertThat(eve.run("SELECT count(*) FROM north WHERE 10 / id >= 0 AND " + day))
            .isEqualTo("200");
        assertThat(Long.parseLong(admin.lastJob("scanned_rows"))).as(view).isLessThan(500);
        assertThat(eve.lastJob("scanned_rows, naive_bytes, cpu_ms, workers, output_rows"))
            .isEqualTo("NULL|NULL|NULL|NULL|1");
      }
      client.run("DROP VIEW north");
    }
  }

  @Test
  void noConditionTakesTheViewsOwnExpressionsToHiddenRows() {
    String fails = "CASE WHEN s.id = 3 THEN 2147483647 ELSE 0 END + s.id";
    for (String view :
        List.of(
            "SELECT %s AS x FROM staff s JOIN allowed a ON a.id = s.id",
            "SELECT %s AS x FROM staff s JOIN allowed a ON a.id = s.id UNION ALL SELECT 0",
            "WITH w AS (SELECT %s AS x FROM staff s JOIN allowed a ON a.id = s.id) SELECT x FROM w WHERE x IN (SELECT x FROM w)")) {
      client.run(
          "CREATE OR REPLACE VIEW computed AS %s; GRANT SELECT ON computed TO eve"
              .formatted(view.formatted(fails)));
      assertThat(eve.run("SELECT count(*) FROM computed WHERE x = 2")).as(view).isEqualTo("1");
    }
  }

  @Test
  void thePlanDoesNotTurnOnTheGreatestOrTheMostFrequentHiddenValue() {
    client.run(
        """
        CREATE TABLE pay PARTITIONED BY HASH (id) AS
          SELECT i AS id, i % 977 AS dept, CASE WHEN i = 3 THEN 777123 ELSE i END AS salary, CASE WHEN i % 2 = 1 THEN 4243 ELSE i END AS bonus
          FROM generate_series(1, 30000) g(i);
        CREATE VIEW even AS SELECT * FROM pay WHERE id % 2 = 0;
        GRANT SELECT ON even TO eve""");
    eve.run(
        "CREATE TABLE probe PARTITIONED BY HASH (i) AS SELECT i, i AS k FROM generate_series(1, 1000) g(i)");
    assertThat(figuresOfJoinWhere("salary > 100000"))
        .isEqualTo(figuresOfJoinWhere("salary > 900000"));
    assertThat(figuresOfJoinWhere("bonus = 4243")).isEqualTo(figuresOfJoinWhere("bonus = 4245"));
  }

  @Test
  void norDoTheTypesOfATableThatIsMadeFromTheView() {
    List<String> types = new ArrayList<>();
    for (String hidden : List.of("5", "777123000000")) {
      client.run(
          """
          CREATE OR REPLACE TABLE pay AS SELECT * FROM (VALUES (2, 1::BIGINT), (3, %s)) v(id, salary);
          CREATE OR REPLACE VIEW even AS SELECT * FROM pay WHERE id = 2; GRANT SELECT ON even TO eve"""
              .formatted(hidden));
      eve.run(
          "CREATE OR REPLACE TABLE probe AS SELECT salary * 1234567890123456789.5 AS x FROM even");
      // She finds the column's scale by the places that it takes.
      types.add(eve.error("INSERT INTO probe VALUES (0.1234567891)"));
    }
    assertThat(types).containsOnly(types.getFirst());
  }

  private String figuresOfJoinWhere(String condition) {
    assertThat(eve.run("SELECT id FROM even JOIN probe ON dept = k WHERE " + condition)).isEmpty();
    return eve.lastJob("scanned_rows, shuffled_bytes, exchanges, replans");
  }

  @Test
  void onlyAReaderOfTheTablesSeesThePlan() {
    client.run("CREATE VIEW ids AS SELECT id FROM staff; GRANT SELECT ON ids TO eve");
    eve.run("CREATE TABLE probe AS SELECT 2 AS k");
    for (String sql :
        List.of(
            "EXPLAIN TABLE mine",
            "EXPLAIN TABLE ids",
            "EXPLAIN ANALYZE TABLE mine",
            "EXPLAIN DELETE FROM probe WHERE k IN (SELECT id FROM mine)")) {
      assertThat(eve.error(sql)).startsWith("42501");
    }
    eve.run("TABLE mine");
    String plans = "SELECT count(*) FROM system.plans WHERE job_id = " + eve.lastJob("id");
    assertThat(eve.run(plans)).isEqualTo("0");
    assertThat(cluster.first().connect(BuiltInUsers.ADMIN).run(plans)).isEqualTo("1");

    client.run("GRANT SELECT ON staff, allowed TO eve");
    assertThat(eve.run("EXPLAIN TABLE mine")).contains("Scan staff");
  }

  @Test
  void aTableMadeFromAViewHasNoBoundsOfHiddenRows() {
    client.run("CREATE OR REPLACE VIEW mine AS SELECT id, pin FROM staff WHERE id IN (2, 4)");
    eve.run(
        """
        CREATE TABLE plain AS TABLE mine;
        CREATE TABLE ordered AS SELECT * FROM mine ORDER BY pin;
        CREATE TABLE sampled PARTITIONED BY RANGE (pin) PARTITIONS 4 AS TABLE mine;
        CREATE TABLE filled (id INTEGER, pin TEXT) PARTITIONED BY RANGE (pin) PARTITIONS 4;
        INSERT INTO filled TABLE mine;
        CREATE TABLE grouped AS SELECT pin, count(*) FROM mine GROUP BY pin;
        CREATE TABLE own (id INTEGER, pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('open3');
        INSERT INTO own TABLE mine;
        UPDATE own SET id = mine.id + 1 FROM mine WHERE mine.pin = own.pin;
        CREATE TABLE again AS TABLE plain""");
    assertThat(eve.run("SELECT layout FROM system.tables")).doesNotContain("secret");
    assertThat(eve.run("SELECT pin FROM ordered")).isEqualTo("open2\nopen4");
  }

  @Test
  void layoutsAreStillReusedThroughTheView() {
    makeT("PARTITIONED BY HASH (k)");
    client.run(
        """
        ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v);
        CREATE VIEW half AS SELECT * FROM t WHERE v >= 5;
        CREATE VIEW late AS SELECT * FROM staff WHERE id > 1000;
        GRANT SELECT ON half, late TO eve""");
    eve.run(
        "CREATE TABLE probe PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(1, 5000) g(i)");
    eve.run("SET broadcast = off");
    for (String query :
        List.of(
            "SELECT * FROM half JOIN probe USING (k)",
            "SELECT v, count(*) FROM half GROUP BY v",
            "SELECT pin, count(*) FROM late GROUP BY pin",
            "CREATE TABLE kept AS TABLE half",
            "SELECT * FROM kept JOIN probe USING (k)")) {
      eve.run(query);
      assertThat(eve.lastJob("shuffled_bytes")).as(query).isEqualTo("0");
    }
  }

  @Test
  void theReadersOwnRowsAreNotDividedAtHiddenBounds() {
    client.run("CREATE OR REPLACE VIEW mine AS SELECT id, pin FROM staff WHERE id <> 3");
    // Any range partition has either all of these rows or none, and so tells where they belong.
    eve.run(
        """
        SET broadcast = off;
        CREATE TABLE probe AS SELECT 'a' || i AS pin FROM generate_series(1, 400) g(i)""");
    for (String own : List.of("probe", "(SELECT DISTINCT pin FROM probe)")) {
      eve.run(
          "CREATE OR REPLACE TABLE sorted AS SELECT pin FROM %s p LEFT JOIN mine USING (pin)"
              .formatted(own));
      assertThat(
              eve.run(
                  "SELECT max(row_count) < 400 OR count(*) = 1 FROM system.partitions WHERE table_name = 'sorted'"))
          .as(own)
          .isEqualTo("t");
    }
  }

  @Test
  void aNewTableTakesSlicesOnlyFromTablesThatItsUserMayRead() {
    client.run(
        """
        CREATE TABLE grown (pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m');
        INSERT INTO grown SELECT pin FROM staff;
        ALTER TABLE grown SPLIT LARGE PARTITIONS TARGET 1000 ROWS""");
    String bait =
        """
        CREATE OR REPLACE TABLE bait (x TEXT) PARTITIONED BY RANGE (x) BOUNDS ('m');
        INSERT INTO bait VALUES ('a'), ('z');
        CREATE TABLE copied AS TABLE bait;
        SELECT layout FROM system.tables WHERE name = 'copied'""";
    assertThat(eve.run(bait)).doesNotContain("secret");
    eve.run("DROP TABLE bait, copied");
    client.run("GRANT SELECT ON grown TO eve");
    assertThat(eve.run(bait)).contains("secret");
  }

  @Test
  void aGrantGivesAwayNoBoundsThatItsTableTookFromAnother() {
    client.run(
        """
        CREATE TABLE grown (id INT, pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m');
        CREATE TABLE sibling (pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m');
        INSERT INTO grown TABLE staff; INSERT INTO sibling VALUES ('a'), ('z');
        ALTER TABLE grown SPLIT LARGE PARTITIONS TARGET 1000 ROWS;
        ALTER TABLE sibling SPLIT LARGE PARTITIONS;
        CREATE TABLE part AS SELECT * FROM grown WHERE id IN (2, 4);
        CREATE TABLE sliced (pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m');
        INSERT INTO sliced TABLE sibling;
        CREATE TABLE gift AS TABLE part;
        CREATE TABLE own PARTITIONED BY RANGE (pin) BOUNDS ('open3') AS TABLE part;
        GRANT SELECT ON sibling, part, sliced, own TO eve""");
    admin.run("ALTER TABLE gift OWNER TO eve");
    eve.run("GRANT SELECT ON gift TO ann");
    for (String table : List.of("sibling", "part", "sliced", "gift")) {
      String copy = "CREATE TABLE %1$s_of_%2$s AS TABLE %2$s";
      client.run(copy.formatted("anns", table));
      assertThat(
              client.run(
                  "SELECT layout FROM system.tables WHERE name = 'anns_of_%s'".formatted(table)))
          .contains("secret");
      eve.run(copy.formatted("eves", table));
      assertThat(eve.run("EXPLAIN SELECT * FROM %s WHERE pin > 'x'".formatted(table)))
          .as(table)
          .doesNotContain("pruned");
    }
    eve.run(
        """
        CREATE TABLE bait (pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m');
        INSERT INTO bait TABLE sibling; ALTER TABLE bait SPLIT LARGE PARTITIONS;
        CREATE TABLE copied AS TABLE bait""");
    assertThat(eve.run("SELECT layout FROM system.tables"))
        .contains("open3")
        .doesNotContain("secret");
    assertThat(eve.run("EXPLAIN SELECT * FROM own WHERE pin > 'x'")).contains("pruned");

    eve.run("SET broadcast = off; SELECT * FROM part JOIN sliced USING (pin)");
    assertThat(eve.lastJob("shuffled_bytes")).isEqualTo("0");
  }

  @Test
  void aReaderOfTheirSourceKeepsTheUseOfBorrowedBounds() {
    String night = "CREATE OR REPLACE TABLE part AS SELECT * FROM staff WHERE id > 2";
    String filter = "EXPLAIN SELECT * FROM part WHERE pin > 'x'";
    client.run(night + "; GRANT SELECT ON part TO eve");
    // Otherwise she could try out bounds, and see from the plan whether she has guessed them.
    String guess = client.run("SELECT layout FROM system.tables WHERE name = 'staff'");
    eve.run("CREATE TABLE guess (pin TEXT) " + guess);
    assertThat(eve.run(filter)).doesNotContain("pruned");

    client.run("GRANT SELECT ON staff TO eve");
    assertThat(eve.run(filter)).contains("pruned");
    eve.run("SET broadcast = off; CREATE TABLE copied AS TABLE part");
    assertThat(eve.lastJob("shuffled_bytes")).isEqualTo("0");

    admin.run(night);
    assertThat(List.of(client.run(filter), eve.run(filter)))
        .allMatch(plan -> plan.contains("pruned"));
  }

  @Test
  void noOtherWayOfMakingATableHandsOnBounds() {
    client.run("CREATE VIEW ids AS SELECT id FROM staff; GRANT SELECT ON ids TO eve");
    String few = "SELECT * FROM staff WHERE id IN (2, 4)";
    String ranges = "PARTITIONED BY RANGE (pin) PARTITIONS 4";
    String open = "CREATE TABLE x (id INT, pin TEXT) " + ranges;
    List<String> leaks = new ArrayList<>();
    for (String form :
        List.of(
            "CREATE TABLE x %s AS %s".formatted(ranges, few),
            "CREATE TABLE x %s SORTED BY (pin) AS %s".formatted(ranges, few),
            "CREATE TABLE x SORTED BY (pin) AS " + few,
            "CREATE TABLE x AS %s ORDER BY pin".formatted(few),
            "CREATE TABLE x AS SELECT id FROM staff",
            "CREATE TABLE x AS SELECT id FROM staff ORDER BY pin",
            "CREATE TABLE x AS %s LIMIT 0".formatted(few),
            "EXPLAIN ANALYZE CREATE TABLE x AS " + few,
            open + "; INSERT INTO x " + few,
            "CREATE TABLE x (id INT, pin TEXT); INSERT INTO x " + few,
            open
                + "; MERGE INTO x USING (%s) s ON x.pin = s.pin WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.pin)"
                    .formatted(few),
            "CREATE TABLE y AS %s; ALTER TABLE y RENAME TO x".formatted(few),
            "CREATE TEMPORARY TABLE y AS %s; CREATE TABLE x AS TABLE y".formatted(few),
            "CREATE TABLE x AS %s; ALTER TABLE x SET SORTED BY (id)".formatted(few),
            "CREATE TABLE x AS %s; ALTER TABLE x SET %s".formatted(few, ranges),
            "CREATE TABLE x AS %s; ALTER TABLE x ADD LAYOUT l (id, pin) SORTED BY (id); ALTER TABLE x SET PARTITIONED BY HASH (id)"
                .formatted(few),
            "CREATE TABLE x AS %s; TRUNCATE x; ALTER TABLE x ADD COLUMN more INT".formatted(few),
            "CREATE TABLE x AS %s; CREATE OR REPLACE TABLE x %s AS TABLE x"
                .formatted(few, ranges))) {
      List.of(form.split("; ")).forEach(client::run);
      client.run("GRANT SELECT ON x TO eve");
      eve.run("CREATE OR REPLACE TABLE a AS TABLE x; CREATE OR REPLACE TABLE b AS TABLE ids");
      if (Stream.of("tables", "layouts", "partitions")
          .anyMatch(table -> eve.run("TABLE system." + table).contains("secret"))) {
        leaks.add(form);
      }
      client.run("DROP TABLE x");
    }
    assertThat(leaks).isEmpty();
  }

  @Test
  void anAppendIsCommittedBesideALayoutWithBorrowedBoundsAndKeepsThemHidden() {
    client.run(
        """
        CREATE TABLE closed (pin TEXT) PARTITIONED BY RANGE (pin) BOUNDS ('m', 'secret');
        CREATE TABLE open AS SELECT 'a' AS pin;
        GRANT SELECT, INSERT ON open TO eve""");
    eve.run("BEGIN; INSERT INTO open VALUES ('z')");
    client.run("ALTER TABLE open ADD LAYOUT by_pin PARTITIONED BY RANGE (pin) BOUNDS ('m')");
    assertThat(eve.run("SELECT count(*) FROM open")).isEqualTo("2");
    eve.run("COMMIT");

    var reader = cluster.catalog().call(new CatalogQuery.ReadUser("eve")).orElseThrow().principal();
    var read = new RequiredPrivilege("open", RequiredPrivilege.Right.SELECT);
    assertThat(
            cluster
                .catalog()
                .call(new CatalogQuery.ReadTables(reader, List.of(read)))
                .hiddenBounds())
        .containsExactly("open");
  }

  @Test
  void aStoredJoinWithAClosedTableLendsNoBounds() {
    client.run(
        """
        CREATE TABLE people PARTITIONED BY HASH (id) AS TABLE staff;
        CREATE TABLE visits PARTITIONED BY HASH (n) AS SELECT i AS n, 1 + i % 3000 AS person FROM generate_series(1, 9000) g(i);
        ALTER TABLE visits ADD LAYOUT by_pin (n, person, people.pin) JOIN people ON person = id PARTITIONED BY RANGE (pin) PARTITIONS 4;
        CREATE VIEW pins AS SELECT pin, count(*) AS n FROM visits JOIN people ON person = id GROUP BY pin HAVING min(n) IN (1, 3);
        GRANT SELECT ON pins, visits TO eve""");
    eve.run("SET broadcast = off; CREATE TABLE copied AS TABLE pins");
    assertThat(eve.run("SELECT layout FROM system.tables")).doesNotContain("secret");
  }

  @Test
  void sampledBoundsAreNoKeysOfRowsThatTheQueryLeavesOut() {
    client.run("CREATE TABLE people PARTITIONED BY HASH (id) AS TABLE staff; SET broadcast = off");
    eve.run("SET broadcast = off");
    List<String> leaks = new ArrayList<>();
    for (String query :
        List.of(
            "SELECT pin FROM people GROUP BY pin HAVING min(id) IN (2, 4)",
            "SELECT pin FROM (SELECT pin, max(id) OVER (PARTITION BY pin) AS m FROM people) p WHERE m IN (2, 4)",
            "SELECT a.pin FROM people a JOIN people b ON a.pin = b.pin AND a.id + b.id IN (4, 8)",
            "SELECT pin FROM people EXCEPT SELECT pin FROM people WHERE id NOT IN (2, 4)",
            "SELECT pin FROM people ORDER BY pin LIMIT 2")) {
      client.run("CREATE OR REPLACE VIEW pins AS %s; GRANT SELECT ON pins TO eve".formatted(query));
      for (String form :
          List.of(
              "CREATE TABLE x PARTITIONED BY RANGE (pin) PARTITIONS 4 AS TABLE pins",
              "CREATE TABLE x AS SELECT * FROM pins ORDER BY pin",
              "CREATE TABLE x (pin TEXT) PARTITIONED BY RANGE (pin) PARTITIONS 4; INSERT INTO x TABLE pins")) {
        for (SessionTestClient maker : List.of(eve, client)) {
          maker.run(form + "; GRANT SELECT ON x TO PUBLIC");
          if (eve.run("SELECT layout FROM system.tables").contains("secret")) {
            leaks.add("%s: %s over %s".formatted(maker.run("SELECT current_user"), form, query));
          }
          maker.run("DROP TABLE x");
        }
      }
    }
    assertThat(leaks).isEmpty();
  }

  @Test
  void boundsTakeUsageOfTheSchemaToo() {
    client.run(
        "CREATE SCHEMA s; CREATE TABLE s.t PARTITIONED BY RANGE (pin) PARTITIONS 4 AS TABLE staff");
    client.run("GRANT SELECT ON s.t TO eve");
    String layout = "SELECT layout FROM system.tables WHERE name = 's.t'";
    assertThat(eve.run(layout)).doesNotContain("secret");
    client.run("GRANT USAGE ON SCHEMA s TO eve");
    assertThat(eve.run(layout)).contains("secret");
  }
}
