package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatableReadTest extends InMemoryClusterTestBase {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

  private SessionTestClient writer;

  @BeforeEach
  void createTables() {
    makeT("PARTITIONED BY HASH (k)");
    writer = cluster.connect();
    writer.run(
        "CREATE TABLE u AS SELECT 1 AS n; CREATE VIEW odd AS SELECT k FROM t WHERE k % 2 = 1");
  }

  @Test
  void everyQueryReadsTheMomentOfTheFirst() {
    client.run(BEGIN);
    writer.run("INSERT INTO u VALUES (2)");
    assertThat(client.run("SELECT sum(n) FROM u")).isEqualTo("3");
    writer.run(
        "DELETE FROM t WHERE k > 10; CREATE OR REPLACE TABLE u AS SELECT 7 AS n; CREATE TABLE later (k INTEGER)");
    assertThat(client.run("SELECT (SELECT sum(n) FROM u), count(*) FROM t JOIN odd USING (k)"))
        .isEqualTo("3|500");
    assertThat(client.error("SELECT * FROM later")).startsWith("40001");
    assertThat(client.run("ROLLBACK; " + BEGIN + "; SELECT count(*) FROM odd")).isEqualTo("5");
    assertThat(client.error("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")).startsWith("25001");
  }

  @Test
  void aTransactionThatWroteBeforeTheMomentAndCommitsAfterItIsNotSeen() {
    writer.run("BEGIN; DELETE FROM t; INSERT INTO u VALUES (2)");
    assertThat(client.run(BEGIN + "; SELECT count(*) FROM t")).isEqualTo("1000");
    writer.run("COMMIT");
    assertThat(client.run("SELECT count(*) FROM u")).isEqualTo("1");
  }

  @Test
  void aVersionThatCannotBeReadIsAnErrorAndNeverANewerOne() {
    writer.run("GRANT SELECT ON odd TO PUBLIC; ALTER TABLE u SET RETENTION '0 seconds'");
    cluster.first().connect(BuiltInUsers.ADMIN).run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    assertThat(reader.run(BEGIN + "; SELECT count(*) FROM odd")).isEqualTo("500");
    assertThat(client.run(BEGIN + "; SELECT n FROM u")).isEqualTo("1");
    writer.run("DELETE FROM t WHERE k = 1; DELETE FROM u; ALTER TABLE u COMPACT");
    assertThat(reader.error("SELECT count(*) FROM odd")).startsWith("40001");
    assertThat(client.error("SELECT n FROM u")).startsWith("40001");
  }

  @Test
  void sumsAgreeWhileRowsMoveBetweenTables() {
    var moves =
        writer.start(
            "BEGIN; UPDATE u SET n = n + 1; UPDATE t SET v = v - 1 WHERE k = 1; COMMIT;"
                .repeat(15));
    do {
      long first = Long.parseLong(client.run(BEGIN + "; SELECT sum(v) FROM t"));
      assertThat(first + Long.parseLong(client.run("SELECT n FROM u"))).isEqualTo(4501);
      client.run("COMMIT");
    } while (!moves.isDone());
    assertThat(moves.join()).isEqualTo("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT sum(k) FROM odd  | ALTER TABLE t RENAME k TO x; ALTER TABLE t RENAME v TO k",
        "SELECT sum(k) FROM odd  | ALTER TABLE t RENAME k TO x",
        "SELECT sum(k) FROM odd  | CREATE OR REPLACE VIEW odd AS SELECT k FROM t",
        "SELECT sum(k) FROM odd  | BEGIN; CREATE OR REPLACE VIEW odd AS SELECT k FROM t; COMMIT",
        "SELECT sum(k) FROM odd  | DROP VIEW odd; ALTER VIEW every RENAME TO odd",
        "SELECT n FROM u         | ALTER TABLE u RENAME TO old; ALTER TABLE staged RENAME TO u",
        "SELECT n_of_u()         | ALTER TABLE u RENAME TO old; ALTER TABLE staged RENAME TO u",
        "SELECT n_of_u()         | CREATE OR REPLACE FUNCTION n_of_u() RETURNS INT LANGUAGE sql AS 'SELECT 9'",
        "SELECT count(*) FROM gone | UNDROP TABLE gone"
      })
  void aQueryWhoseMeaningHasChangedSinceFails(String query, String change) {
    createMoreObjects();
    client.run(BEGIN + "; SELECT n FROM u");
    writer.run(change);
    assertThat(client.error(query)).startsWith("40001");
    assertThat(client.run("ROLLBACK; " + BEGIN + "; " + query)).isEqualTo(writer.run(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT sum(k) FROM odd | ALTER TABLE t RENAME TO x; DELETE FROM x",
        "SELECT sum(k) FROM odd | BEGIN; COMMENT ON VIEW odd IS ''; GRANT SELECT ON odd TO PUBLIC; DELETE FROM t; COMMIT",
        "SELECT sum(k) FROM odd | ALTER TABLE t ADD w INT",
        "SELECT sum(k) FROM t   | ALTER TABLE t RENAME k TO x; ALTER TABLE t RENAME v TO k",
        "SELECT n FROM stored   | UPDATE u SET n = 5; REFRESH MATERIALIZED VIEW stored",
        "SELECT n_of_u()        | BEGIN; CREATE OR REPLACE TABLE u AS SELECT 5 AS n; COMMIT"
      })
  void otherChangesLeaveAQueryItsRows(String query, String change) {
    createMoreObjects();
    String rows = client.run(BEGIN + "; " + query);
    writer.run(change);
    assertThat(client.run(query)).isEqualTo(rows);
  }

  private void createMoreObjects() {
    writer.run(
        """
        CREATE VIEW every AS SELECT k FROM t;
        CREATE TABLE staged AS SELECT 2 AS n;
        CREATE MATERIALIZED VIEW stored AS SELECT n FROM u;
        CREATE FUNCTION n_of_u() RETURNS INT LANGUAGE sql AS 'SELECT n FROM u';
        CREATE TABLE gone AS SELECT 3 AS n;
        DROP TABLE gone""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE u ADD w INT",
        "ALTER TABLE u ALTER n TYPE BIGINT",
        "CREATE OR REPLACE TABLE u AS SELECT 'x' AS other"
      })
  void aQueryIsDescribedAsItWillRun(String change) {
    SqlStatement query = client.session().parse("SELECT *, n FROM u").getFirst();
    var before = client.session().describe(query, List.of());
    client.run(BEGIN + "; SELECT count(*) FROM t");
    writer.run(change);
    assertThat(client.session().describe(query, List.of())).isEqualTo(before);
  }

  @Test
  void aMessageThatSetsItsIsolationLevelReadsOneMoment() {
    SessionTestClient other = elsewhere();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.ReadVersionsAsOf) {
            other.run("INSERT INTO u VALUES (1)");
          }
          return reply;
        };
    String count = "; SELECT count(*) FROM u";
    assertThat(client.message("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ" + count + count))
        .isEqualTo("1");
    assertThat(client.message(count)).isEqualTo(other.run(count)).isNotEqualTo("1");
  }

  @Test
  void aVersionThatEndedBeforeTheReadersGrantIsAConflictAndNoDenial() {
    cluster.first().connect(BuiltInUsers.ADMIN).run("CREATE USER reader");
    SessionTestClient reader = cluster.first().connect("reader");
    writer.run("GRANT SELECT ON u TO reader");
    reader.run(BEGIN + "; SELECT n FROM u");
    writer.run(
        "INSERT INTO u VALUES (2); GRANT SELECT ON u TO PUBLIC; REVOKE SELECT ON u FROM reader");
    assertThat(reader.error("SELECT n FROM u")).startsWith("40001");
  }
}
