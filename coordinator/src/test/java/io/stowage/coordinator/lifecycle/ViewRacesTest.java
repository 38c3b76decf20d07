package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view must read the columns that it was written for, whatever other sessions do meanwhile. */
class ViewRacesTest extends InMemoryClusterTestBase {
  private static final String VIEW = "VIEW v AS SELECT gross FROM t";
  private static final String SWAP =
      "ALTER TABLE t RENAME gross TO x; ALTER TABLE t RENAME net TO gross; ALTER TABLE t RENAME x TO net";
  private static final String REUSE =
      "ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT 5 AS gross";

  private static final String RECREATE = "DROP TABLE t; CREATE TABLE t AS SELECT 5 AS gross";
  private static final String FORCE = "DROP TABLE t CASCADE; CREATE TABLE t AS SELECT 5 AS gross";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    client.run("CREATE TABLE t AS SELECT 100 AS gross, 80 AS net");
    other = elsewhere();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SWAP,
        REUSE,
        "BEGIN; " + SWAP + "; COMMIT",
        "BEGIN; " + SWAP + "; " + REUSE + "; COMMIT"
      })
  void privateViewsFollowTheRenamesOfOthers(String change) {
    SessionTestClient temporary = cluster.connect();
    temporary.run("CREATE TEMPORARY " + VIEW);
    client.run("BEGIN; CREATE " + VIEW);
    other.run(change);
    assertThat(temporary.run("TABLE v")).isEqualTo("100");
    assertThat(client.run("COMMIT; TABLE v")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {FORCE, "BEGIN; " + FORCE + "; COMMIT"})
  void privateViewsDoNotReadAnotherTableThatTakesTheNameOfTheirs(String change) {
    SessionTestClient temporary = cluster.connect();
    temporary.run("CREATE TEMPORARY " + VIEW);
    client.run("BEGIN; CREATE " + VIEW);
    other.run(change);
    assertThat(temporary.error("TABLE v")).startsWith("42");
    assertThat(client.error("COMMIT")).startsWith("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "ALTER TABLE t DROP gross",
        "BEGIN; ALTER TABLE t RENAME TO u; DROP TABLE u",
        "BEGIN; ALTER TABLE t RENAME gross TO x; ALTER TABLE t DROP x"
      })
  void aTemporaryViewStandsInTheWayOfAnotherSessionsDrop(String drop) {
    client.run("CREATE TEMPORARY " + VIEW);
    assertThat(other.error(drop)).startsWith("2BP01");
    assertThat(client.run("TABLE v")).isEqualTo("100");
    other.run("ROLLBACK; ALTER TABLE t DROP net; " + FORCE + "; DROP TABLE t");
  }

  @Test
  void aViewIsNotPublishedAfterItsColumnWasDropped() {
    client.run("BEGIN; CREATE " + VIEW);
    other.run("ALTER TABLE t DROP gross; ALTER TABLE t RENAME net TO gross");
    assertThat(client.error("COMMIT")).startsWith("40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {RECREATE, "ALTER TABLE t DROP gross"})
  void aDropIsNotPublishedUnderAViewThatMissedIt(String change) {
    other.run("BEGIN; CREATE " + VIEW);
    client.run("BEGIN; " + change);
    other.run("COMMIT");
    assertThat(client.error("COMMENT ON VIEW v IS 'seen late'; COMMIT")).startsWith("40001");
    assertThat(other.run("TABLE v")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, REUSE})
  void aViewThatIsPublishedAfterAChangeOfNamesBeganFollowsIt(String change) {
    other.run("BEGIN; CREATE " + VIEW);
    client.run("BEGIN; " + change);
    other.run("COMMIT");
    client.run("COMMENT ON VIEW v IS 'seen late'; COMMIT");
    assertThat(other.run("TABLE v")).isEqualTo("100");
  }

  @Test
  void changesOfNamesInTwoTablesOfOneViewDoNotConflict() {
    List<String> changes =
        List.of(
            SWAP, REUSE, SWAP + "; " + REUSE, "ALTER TABLE t DROP net", "COMMENT ON TABLE t IS ''");
    int round = 0;
    for (String own : changes) {
      for (String others : changes) {
        for (String form : List.of("%s", "BEGIN; %s; COMMIT")) {
          String path = "SET search_path = s%d; ".formatted(++round);
          client.run("CREATE SCHEMA s%d; %s".formatted(round, path));
          client.run(
              """
              CREATE TABLE t AS SELECT 100 AS gross, 80 AS net;
              CREATE TABLE u AS SELECT 10 AS gross, 8 AS net;
              CREATE VIEW v AS SELECT t.gross + u.gross FROM t, u""");
          client.run("BEGIN; " + own);
          other.run(path + form.formatted(others.replace(" t ", " u ").replace("old", "older")));
          assertThat(client.run("TABLE v")).as("%s beside %s", own, others).isEqualTo("110");
          assertThat(client.run("COMMIT; TABLE v")).as("%s after %s", own, others).isEqualTo("110");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW v AS SELECT u.gross FROM t, u; ALTER TABLE u RENAME TO w",
        "BEGIN; CREATE OR REPLACE VIEW v AS SELECT u.gross FROM t, u; ALTER TABLE u RENAME TO w; COMMIT",
        "CREATE VIEW late AS SELECT t.gross FROM t, u; ALTER TABLE u RENAME TO w",
        "BEGIN; COMMENT ON VIEW v IS 'new'; ALTER TABLE u RENAME TO w; COMMIT"
      })
  void aViewThatOthersChangeMeanwhileKeepsItsColumns(String change) {
    client.run("CREATE TABLE u AS TABLE t; CREATE VIEW v AS SELECT t.gross FROM t, u");
    client.run("BEGIN; " + SWAP);
    other.run(change);
    assertThat(client.run("COMMIT; TABLE v")).isEqualTo("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {SWAP, REUSE})
  void aViewIsNotPublishedIfItMissedAChangeWhileAWriteToItsTableFailed(String change) {
    client.run("BEGIN; CREATE " + VIEW + "; SAVEPOINT s");
    cluster.first().before(JobCatalogCommand.Abort.class, () -> other.run(change));
    assertThat(client.error("INSERT INTO t SELECT 1 / (net - 80), 0 FROM t")).startsWith("22012");
    assertThat(client.error("ROLLBACK TO s; COMMIT")).startsWith("40001");
  }

  @Test
  void aViewIsBoundAgainIfItsTableChangesBeforeItIsStored() {
    cluster
        .first()
        .before(
            JobCatalogCommand.RunSchemaCommand.class,
            () -> other.run("ALTER TABLE t RENAME gross TO x"));
    client.run("CREATE VIEW v AS TABLE t");
    assertThat(client.run("SELECT x, net FROM v")).isEqualTo("100|80");
  }

  @ParameterizedTest
  @ValueSource(strings = {FORCE, "BEGIN; " + FORCE + "; COMMIT"})
  void privateViewsThatUseNoColumnDoNotCountTheRowsOfAnotherTable(String change) {
    String view = "VIEW v AS SELECT count(*) FROM t";
    SessionTestClient temporary = cluster.connect();
    temporary.run("CREATE TEMPORARY " + view);
    client.run("BEGIN; CREATE " + view);
    other.run(change);
    assertThat(temporary.error("TABLE v")).startsWith("42");
    assertThat(client.error("COMMIT")).startsWith("40001");
  }

  @Test
  void twoSessionsCannotCommitACycle() {
    client.run(
        "CREATE VIEW a AS SELECT 1 AS k; CREATE VIEW b AS SELECT 2 AS k; BEGIN; CREATE OR REPLACE VIEW a AS TABLE b");
    other.run("CREATE OR REPLACE VIEW b AS TABLE a");
    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(client.run("TABLE b")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 FROM t WHERE current_user = 'ann' OR gross > 0",
        "SELECT CASE WHEN now() < '3000-01-01' THEN 0 ELSE gross END FROM t",
        "WITH w AS (SELECT gross FROM t) SELECT 1 FROM w a, w b WHERE current_user = 'bob' AND a.gross > 0",
        "SELECT 1 WHERE current_user = 'ann' OR EXISTS (SELECT 1 FROM t WHERE gross > 0)"
      })
  void aViewNeedsEveryColumnThatItsTextUses(String query) {
    client.run("CREATE VIEW v (k) AS " + query);
    assertThat(client.error("ALTER TABLE t DROP gross")).startsWith("2BP01");
    assertThat(client.run("ALTER TABLE t DROP net")).isEqualTo("ALTER TABLE");
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW top AS SELECT max(kg) FROM loads, ALTER TABLE loads ALTER kg TYPE text",
    "ALTER TABLE loads ALTER kg TYPE text, CREATE VIEW top AS SELECT max(kg) FROM loads",
    "CREATE MATERIALIZED VIEW top AS SELECT sum(kg) FROM loads, ALTER TABLE loads ALTER kg TYPE text"
  })
  void aNewViewConflictsWithANewTypeOfItsColumn(String open, String meanwhile) {
    client.run("CREATE TABLE loads AS SELECT 9 AS kg; BEGIN; " + open);
    elsewhere().run(meanwhile);

    assertThat(client.error("COMMIT")).startsWith("40001");
  }
}
