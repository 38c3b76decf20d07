package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.coordinator.reply.StatementReply;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may reach old versions, clones, materialized views and functions. Ann owns them all. */
final class HistoryRightsTest extends InMemoryClusterTestBase {
  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void createUsers() {
    admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
    makeT("PARTITIONED BY HASH (k)");
  }

  private String present(String table) {
    return "SELECT count(*) FROM %s FOR VERSION AS OF ".formatted(table)
        + client.run("SELECT max(version) FROM system.table_history");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s; GRANT SELECT ON t TO eve",
        "%s; GRANT SELECT ON t TO PUBLIC",
        "%s; GRANT SELECT ON ALL TABLES TO eve",
        "BEGIN; %s; GRANT SELECT ON t TO eve; COMMIT",
        "BEGIN; GRANT SELECT ON t TO eve; %s; COMMIT",
        "GRANT INSERT ON t TO eve; %s; GRANT ALL ON t TO eve",
        "%s; GRANT SELECT ON t TO eve; DROP TABLE t; UNDROP TABLE t"
      })
  void aGrantOpensOnlyTheVersionsThatAreCurrentFromThenOn(String steps) {
    String before = present("t");
    admin.run(steps.formatted("DELETE FROM t WHERE k > 10"));
    String granted = present("t");
    client.run("DELETE FROM t; GRANT SELECT ON t TO eve");

    assertThat(eve.error(before)).startsWith("42501");
    assertThat(eve.error(before.replace("SELECT count(*) FROM", "CREATE TABLE c CLONE")))
        .startsWith("42501");
    assertThat(
            eve.run(
                "SELECT count(*) FROM system.table_history WHERE version <= "
                    + before.substring(before.lastIndexOf(' '))))
        .isEqualTo("0");
    assertThat(eve.run(granted)).isEqualTo("10");
    assertThat(client.run(before)).isEqualTo("1000");
  }

  @Test
  void aGrantOpensNoDroppedColumnOrMaskedValue() {
    for (String cleaning :
        List.of(
            "ALTER TABLE u DROP COLUMN v",
            "CREATE OR REPLACE TABLE u AS SELECT k, 0 AS v FROM u")) {
      client.run("CREATE TABLE u AS TABLE t");
      String before = present("u").replace("count(*)", "max(v)");
      client.run(cleaning + "; GRANT SELECT ON u TO eve");

      assertThat(eve.error(before)).as(cleaning).startsWith("42501");
      assertThat(client.run(before)).isEqualTo("9");
      client.run("DROP TABLE u PURGE");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "s.u, GRANT SELECT ON s.u TO eve, GRANT USAGE ON SCHEMA s TO eve",
    "u, GRANT SELECT ON ALL TABLES TO eve, ALTER TABLE s.u SET SCHEMA public"
  })
  void openingASchemaDoesNotOpenEarlierVersions(String name, String early, String late) {
    admin.run("CREATE SCHEMA s; CREATE TABLE s.u AS TABLE t; " + early);
    String before =
        "SELECT count(*) FROM %s FOR VERSION AS OF ".formatted(name)
            + admin.run("SELECT max(version) FROM system.table_history");
    admin.run("DELETE FROM s.u; " + late);

    assertThat(eve.run("TABLE " + name)).isEmpty();
    assertThat(eve.error(before)).startsWith("42501");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT * FROM t FOR TIMESTAMP AS OF now()
          true  | EXPLAIN SELECT * FROM t FOR TIMESTAMP AS OF now()
          true  | CREATE TEMP TABLE c CLONE t
          true  | CREATE TEMP TABLE c (LIKE t)
          true  | CREATE MATERIALIZED VIEW mine AS TABLE t; DROP MATERIALIZED VIEW mine
          true  | TABLE m
          true  | SELECT f()
          true  | INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET v = 2
          false | ALTER TABLE t RESTORE FOR TIMESTAMP AS OF now()
          false | ALTER TABLE t SET RETENTION '1 day'
          false | DROP TABLE t CASCADE PURGE
          false | REFRESH MATERIALIZED VIEW m
          false | DROP MATERIALIZED VIEW m
          false | ALTER TABLE t ADD CHECK (k > 0)
          false | CREATE UNIQUE INDEX j ON t (k, v)
          false | DROP INDEX i
          false | ALTER TABLE t REGROUP
          false | CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2
          false | DROP FUNCTION f
          """)
  void aStatementTakesAGrantOrOwnership(boolean isGrantable, String sql) {
    admin.run("CREATE USER former; CREATE USER stranger");
    client.run(
        """
    CREATE UNIQUE INDEX i ON t (k);
    CREATE MATERIALIZED VIEW m AS TABLE t;
    CREATE FUNCTION f() RETURNS int RETURN 1;
    GRANT ALL ON t, m TO eve, former;
    GRANT EXECUTE ON FUNCTION f TO eve, former;
    REVOKE ALL ON t, m FROM former;
    REVOKE EXECUTE ON FUNCTION f FROM former, PUBLIC""");

    for (String name : List.of("former", "stranger")) {
      SessionTestClient user = cluster.first().connect(name);
      assertThat(user.error(sql)).as(name).startsWith("42501");
      assertThat(
              user.run(
                  "SELECT name FROM system.table_history UNION SELECT name FROM system.unerased_copies"))
          .as(name)
          .isEmpty();
    }
    assertThat(eve.error(sql)).startsWith(isGrantable ? "no error" : "42501");
    client.run(sql);
  }

  @ParameterizedTest
  @CsvSource({"UNDROP TABLE t, 42P01, no error", "PURGE TABLE t, no error, 42P01"})
  void aDroppedTableIsOnlyItsOwners(String sql, String forOthers, String versionAfterwards) {
    String version = present("t");
    admin.run("CREATE USER former; CREATE USER stranger");
    client.run("GRANT ALL ON t TO eve, former; REVOKE ALL ON t FROM former; DROP TABLE t");

    for (String name : List.of("eve", "former", "stranger")) {
      SessionTestClient user = cluster.first().connect(name);
      assertThat(user.error(sql)).as(name).startsWith(forOthers);
      assertThat(user.error(version)).as(name).startsWith("42");
      assertThat(user.run("TABLE system.table_history")).as(name).isEmpty();
    }
    assertThat(client.run(version)).isEqualTo("1000");
    client.run(sql);
    assertThat(client.error(version)).startsWith(versionAfterwards);
  }

  @Test
  void aReceiptShowsOthersOnlyTheWritesToTablesThatTheyMayUse() {
    admin.run("CREATE USER former; CREATE USER stranger");
    client.run("GRANT ALL ON t TO eve, former; SET job_receipt = '*|load|monday'");
    client.run("INSERT INTO t VALUES (0, 0)");
    admin.run("REVOKE ALL ON t FROM former");
    String receipts =
        "SELECT DISTINCT name, night, label FROM system.job_receipts WHERE name <> ''";

    assertThat(client.run(receipts)).isEqualTo("t|monday|load");
    assertThat(eve.run(receipts)).startsWith("t|").doesNotContain("monday", "load");
    for (String name : List.of("former", "stranger")) {
      assertThat(cluster.first().connect(name).run("TABLE system.job_receipts")).as(name).isEmpty();
    }
  }

  @Test
  void backupsAndPoolsAreOnlyASuperusers() {
    admin.run("CREATE POOL night; CREATE USER former; CREATE USER stranger");
    client.run("GRANT ALL ON t TO eve, former; REVOKE ALL ON t FROM former");
    cluster.catalog().call(new ReplicaCatalogCommand.PinNamedBackup(1, "monthly", false));
    List<String> changes =
        List.of(
            "CREATE POOL day",
            "ALTER POOL night WITH (share = 2)",
            "DROP POOL night",
            "ALTER USER eve SET pool = day");

    for (String name : List.of("ann", "eve", "former", "stranger")) {
      SessionTestClient user = cluster.first().connect(name);
      assertThat(user.run("TABLE system.backups")).as(name).isEmpty();
      assertThat(changes).allSatisfy(sql -> assertThat(user.error(sql)).startsWith("42501"));
    }
    assertThat(admin.run("SELECT name FROM system.backups")).isEqualTo("monthly");
    changes.forEach(admin::run);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE c (k int), CREATE TABLE IF NOT EXISTS c CLONE t",
    "CREATE FUNCTION f() RETURNS int RETURN 1, CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2"
  })
  void aSuperuserDoesNotSettleForANameThatAUserTookFirst(String hers, String his) {
    eve.run(hers);

    assertThat(admin.error(his)).startsWith("42501").contains("took that name first");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TEMP TABLE c CLONE t", "BEGIN; CREATE TABLE c CLONE t"})
  void anErasureNamesPrivateClones(String clone) {
    admin.run(clone);
    client.run("DELETE FROM t WHERE k = 1");

    var erased = (StatementReply.Done) client.reply("ALTER TABLE t COMPACT");

    assertThat(erased.tag().notice().orElseThrow()).contains("uncommitted table (clone)");
    assertThat(client.run("SELECT kind FROM system.unerased_copies")).isEqualTo("clone");
  }

  @Test
  void anErasureClearsTheStatisticsAndHidesAndNamesTheBounds() {
    client.run(
        """
        CREATE TABLE r PARTITIONED BY RANGE (mail) PARTITIONS 8 AS
        SELECT CASE WHEN k <= 900 THEN 'gone' ELSE 'kept' END || k AS mail FROM t;
        GRANT SELECT ON r TO eve""");
    String layout = "SELECT layout FROM system.tables WHERE name = 'r'";
    client.run("ALTER TABLE r COMPACT");
    assertThat(eve.run(layout)).as("while nothing has been deleted").contains("gone");
    assertThat(cluster.manifest("r").table().statistics().toString()).contains("gone");

    client.run("DELETE FROM r WHERE mail LIKE 'gone%'");
    client.run("ALTER TABLE r COMPACT");
    assertThat(eve.run(layout)).contains("RANGE").doesNotContain("gone");
    assertThat(cluster.manifest("r").table().statistics().toString()).doesNotContain("gone");
    assertThat(client.run("SELECT kind FROM system.unerased_copies")).isEqualTo("range bounds");
    assertThat(eve.run("SELECT count(*) FROM r WHERE mail > 'h'")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE r SET mail = 'x'",
        "TRUNCATE r; INSERT INTO r VALUES (1, 'x')",
        "DELETE FROM r WHERE k > 1; ALTER TABLE r ALTER k TYPE numeric(20, 1)"
      })
  void boundsAreHiddenHoweverTheirRowsWereRemoved(String removal) {
    client.run(
        "CREATE TABLE r PARTITIONED BY RANGE (mail) PARTITIONS 4 AS SELECT k, 'gone' || k AS mail FROM t");
    client.run(removal + "; ALTER TABLE r COMPACT; GRANT SELECT ON r TO eve");
    assertThat(eve.run("SELECT layout FROM system.tables WHERE name = 'r'"))
        .contains("RANGE")
        .doesNotContain("gone");
  }

  @Test
  void soAreThoseOfAnotherTablesStoredJoin() {
    client.run("CREATE TABLE r AS SELECT k, 'gone' || k AS mail FROM t");
    client.run(
        "ALTER TABLE t ADD LAYOUT mails (r.mail) JOIN r USING (k) PARTITIONED BY RANGE (mail) PARTITIONS 4");
    client.run("DELETE FROM r WHERE k > 1; ALTER TABLE r COMPACT; GRANT SELECT ON r, t TO eve");
    assertThat(eve.run("TABLE system.layouts")).contains("RANGE").doesNotContain("gone");
    assertThat(client.run("SELECT holder FROM system.unerased_copies WHERE name = 'r'"))
        .isEqualTo("mails of t");
  }
}
