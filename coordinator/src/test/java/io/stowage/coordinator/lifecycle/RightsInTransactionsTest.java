package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.access.BuiltInUsers;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann owns the tables, and Eve keeps transactions open. */
class RightsInTransactionsTest extends InMemoryClusterTestBase {
  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
    client.run("CREATE TABLE t AS SELECT 1 AS k; CREATE SCHEMA s; CREATE TABLE s.t AS TABLE t");
  }

  @Test
  void aCommitNeedsTheRightsThatItsStatementsDid() {
    record Case(String grant, String write, String revoke) {}
    String promote = "ALTER USER eve SUPERUSER";
    String demote = "ALTER USER eve NOSUPERUSER";
    String open = "GRANT ALL ON SCHEMA s TO eve; GRANT ALL ON s.t TO eve";
    for (Case each :
        List.of(
            new Case(
                "GRANT ALL ON ALL TABLES TO eve",
                "DELETE FROM t",
                "REVOKE DELETE ON ALL TABLES FROM eve"),
            new Case(
                "GRANT ALL ON ALL TABLES TO eve",
                "INSERT INTO t VALUES (2)",
                "REVOKE ALL ON ALL TABLES FROM eve"),
            new Case(open, "TRUNCATE s.t", "REVOKE USAGE ON SCHEMA s FROM eve"),
            new Case(open, "CREATE TABLE s.u (k INT)", "REVOKE CREATE ON SCHEMA s FROM eve"),
            new Case(open, "CREATE VIEW s.v AS SELECT 1", "REVOKE USAGE ON SCHEMA s FROM eve"),
            new Case(promote, "DROP TABLE t", demote),
            new Case(promote, "GRANT SELECT ON t TO eve", demote),
            new Case(promote, "ALTER TABLE t RENAME TO u; ALTER TABLE u OWNER TO eve", demote))) {
      admin.run(each.grant());
      eve.run("BEGIN; " + each.write());
      admin.run(each.revoke());
      assertThat(eve.error("COMMIT")).as(each.toString()).startsWith("40001");
      assertThat(client.run("SELECT * FROM t, s.t u")).isEqualTo("1|1");
    }
  }

  @Test
  void aFormerSuperuserCannotGoOnWithHerCopy() {
    admin.run("ALTER USER eve SUPERUSER");
    eve.run("BEGIN; ALTER TABLE t OWNER TO eve");
    admin.run("ALTER USER eve NOSUPERUSER");
    client.run("INSERT INTO t VALUES (2)");
    assertThat(eve.error("TABLE t")).startsWith("40001");
  }

  @Test
  void otherChangesOfRightsFailNoTransaction() {
    admin.run("GRANT SELECT, INSERT ON ALL TABLES TO eve");
    eve.run("BEGIN; INSERT INTO t VALUES (2); CREATE SCHEMA own; CREATE TABLE own.t (k INT)");
    admin.run("GRANT DELETE ON ALL TABLES TO eve; REVOKE SELECT ON ALL TABLES FROM eve");
    assertThat(eve.run("COMMIT")).isEqualTo("COMMIT");
  }

  @Test
  void aRefusedStatementHoldsOnToNoTable() {
    for (String refused :
        List.of(
            "GRANT SELECT ON held TO eve",
            "REVOKE SELECT ON held FROM eve",
            "ALTER TABLE held OWNER TO eve",
            "CREATE TABLE held (k INT)",
            "CREATE TABLE held (k INT) FROM STDIN",
            "COMMENT ON TABLE held IS 'mine'")) {
      admin.run("CREATE USER cay");
      SessionTestClient cay = cluster.first().connect("cay");
      cay.run("CREATE TABLE held AS SELECT 1 AS k");
      eve.run("BEGIN");
      assertThatThrownBy(
              () -> {
                var _ = refused.endsWith("STDIN") ? eve.copy(refused, "1\n") : eve.run(refused);
              })
          .hasMessageMatching("must be owner.*|.* already exists.*");
      cay.run("DROP TABLE held");
      admin.run("DROP USER cay");
      eve.run("ROLLBACK");
    }
  }

  @Test
  void whatOpenTransactionsHaveWrittenCountsAgainstTheLimit() {
    String rows = "SELECT md5(i::text) AS a FROM generate_series(1, 2000) g(i)";
    eve.run("CREATE TABLE grown AS " + rows);
    long bytes = Long.parseLong(eve.run("SELECT bytes FROM system.tables WHERE name = 'grown'"));
    admin.run("ALTER USER eve SET max_stored_bytes = " + (bytes * 7 / 2));
    SessionTestClient second = cluster.first().connect("eve");
    SessionTestClient third = cluster.first().connect("eve");

    eve.run("BEGIN; CREATE TABLE fresh AS " + rows);
    second.run("BEGIN; CREATE TABLE fresh AS " + rows);
    assertThat(third.error("CREATE TABLE fresh AS " + rows)).startsWith("53400");
    eve.run("ROLLBACK; BEGIN; INSERT INTO grown " + rows);
    second.run("ROLLBACK; BEGIN; INSERT INTO grown " + rows + "; COMMIT");
    assertThat(third.error("INSERT INTO grown " + rows)).startsWith("53400");

    // A table that is replaced or renamed does not count twice.
    eve.run("ROLLBACK; BEGIN; CREATE OR REPLACE TABLE grown AS " + rows + " UNION ALL " + rows);
    third.run("CREATE TABLE fresh AS " + rows + "; DROP TABLE fresh");
    eve.run("ROLLBACK; BEGIN; ALTER TABLE grown RENAME TO other; CREATE TABLE fresh AS " + rows);
  }

  @Test
  void theClonesOfAnOpenTransactionCountAgainstTheLimit() {
    eve.run("CREATE TABLE own AS SELECT md5(i::text) AS a FROM generate_series(1, 2000) g(i)");
    long bytes = Long.parseLong(eve.run("SELECT bytes FROM system.tables WHERE name = 'own'"));
    admin.run("ALTER USER eve SET max_stored_bytes = " + (bytes * 7 / 2));

    eve.run("BEGIN; CREATE TABLE c1 CLONE own; CREATE TABLE c2 CLONE own");
    assertThat(eve.error("CREATE TABLE c3 CLONE own")).startsWith("53400");
    eve.run(
        "ROLLBACK; BEGIN; ALTER TABLE own RENAME TO old; CREATE TABLE own CLONE old; CREATE TABLE c1 CLONE old");
    assertThat(eve.error("CREATE TABLE c2 CLONE old")).startsWith("53400");
  }
}
