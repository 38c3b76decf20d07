package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.model.error.StowageException;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat is told what the first sending was told. */
class KeptRepliesTest extends InMemoryClusterTestBase {
  private static final String KEY = "SET job_key = 'k'; ";
  private static final String LARGE_QUERY =
      "SELECT md5(i::text) FROM generate_series(1, 80000) g(i) ORDER BY i";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    makeT("");
    other = elsewhere();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(k) FROM t",
        "SELECT k FROM t WHERE k < 0",
        "SELECT k, k, NULL, now() FROM t",
        "SELECT k, i FROM t, generate_series(1, 50) g(i)",
        "COPY t TO STDOUT (FORMAT csv, HEADER)",
        "EXPLAIN SELECT count(*) FROM t"
      })
  void aRepeatedQueryGetsItsFirstRowsWithOrWithoutBegin(String query) {
    String rows = client.run(KEY + query);
    String inTransaction = client.run("SET job_key = 'l'; BEGIN; " + query);
    client.run("COMMIT; DROP TABLE t");

    for (String form : List.of("%s", "BEGIN; %s")) {
      assertThat(other.run(KEY + form.formatted(query))).isEqualTo(rows);
      other.run("COMMIT");
      assertThat(other.run("SET job_key = 'l'; " + form.formatted(query))).isEqualTo(inTransaction);
      other.run("COMMIT");
    }
    assertThat(other.lastJob("sql_text")).isEqualTo("DROP TABLE t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"system.tables", "pg_class"})
  void aTransactionKeepsTheRowsOfATableBesideASystemTable(String system) {
    for (SessionTestClient sender : List.of(client, other)) {
      assertThat(
              sender.run(
                  KEY + "BEGIN; SELECT count(*) FROM t WHERE EXISTS (TABLE %s)".formatted(system)))
          .isEqualTo("1000");
      assertThat(sender.run("DELETE FROM t; COMMIT")).isEqualTo("COMMIT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%1$s; %1$s", "BEGIN; %s; COMMIT", "BEGIN; %s; SELECT 1; COMMIT"})
  void suchQueriesKeepTheirRowsAndTheWriteAfterThemRunsOnce(String form) {
    String queries = form.formatted("SELECT count(*) FROM t WHERE EXISTS (TABLE system.tables)");
    String write = "INSERT INTO t VALUES (0, 0)";
    client.message(KEY);
    var first = client.message(queries);
    client.run(write);

    other.message(KEY);
    assertThat(other.message(queries)).isEqualTo(first);
    assertThat(other.error(write)).startsWith("55000");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1001");
    assertThat(other.message("RESET job_key; DELETE FROM t")).endsWith("DELETE 1001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET job_key = 'k'",
        "SET job_key = 'k'; BEGIN",
        "SET job_key = 'k'; BEGIN; DELETE FROM t WHERE v = 1",
        "SET job_key_scope = batch; SET job_key = 'k'; DELETE FROM t WHERE v = 1"
      })
  void aTableThatOnlyAFunctionNamesBesideASystemTableIsRefused(String start) {
    client.run("CREATE FUNCTION total() RETURNS bigint RETURN (SELECT count(*) FROM t)");
    client.run(
        "CREATE FUNCTION listed() RETURNS bigint RETURN (SELECT count(*) FROM system.tables)");
    String query = "SELECT total() FROM system.tables WHERE name = 't'";
    assertThat(client.run(query)).isEqualTo("1000");
    client.message(start);

    assertThat(client.run("SELECT listed() FROM system.tables WHERE name = 't'")).isEqualTo("1");
    assertThat(client.error(query)).startsWith("0A000");
  }

  @Test
  void aFileBesideASystemTableIsKeptToo(@TempDir Path inbox) throws IOException {
    Path file = inbox.toRealPath().resolve("n.csv");
    SessionTestClient admin = cluster.first().connect("admin");
    admin.run("CREATE LOCATION inbox '%s'".formatted(inbox.toRealPath()));
    for (String value : List.of("1", "2")) {
      Files.writeString(file, "n\n" + value + "\n");
      assertThat(
              admin.message(
                  KEY + "SELECT DISTINCT n FROM read_csv('%s'), system.tables".formatted(file)))
          .isEqualTo("1");
    }
  }

  @Test
  void aFunctionBesideASystemTableIsNoTable() {
    client.run("CREATE FUNCTION loud(word text) RETURNS text RETURN upper(word)");
    client.run("BEGIN; SELECT loud(name) FROM system.tables; " + KEY + "DELETE FROM t; COMMIT");

    assertThat(client.lastJob("job_key")).isEqualTo("k");
  }

  @Test
  void aRepeatedTransactionGetsEveryReplyOfTheFirst() {
    Function<SessionTestClient, List<String>> send =
        sender -> {
          sender.run(KEY + "BEGIN");
          return List.of(
              sender.run("SELECT count(*) FROM t"),
              sender.run("DELETE FROM t WHERE v = 1"),
              sender.copy("COPY t FROM STDIN", "0\t0\n0\t0\n"),
              sender.run("SELECT count(*) FROM t"),
              sender.run("CREATE TEMP TABLE stage AS TABLE t"),
              sender.run("UPDATE t SET v = 1 WHERE k < 5"),
              sender.run("COMMIT"));
        };
    List<String> replies =
        List.of("1000", "DELETE 100", "COPY 2", "902", "SELECT 902", "UPDATE 5", "COMMIT");
    assertThat(send.apply(client)).isEqualTo(replies);
    client.run("TRUNCATE t");
    assertThat(send.apply(other)).isEqualTo(replies);
    assertThat(send.apply(client)).isEqualTo(replies);
    assertThat(client.run("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"%s | BEGIN; %s", "BEGIN; %s; COMMIT | %s"})
  void aWriteHasItsRowCountWithOrWithoutBegin(String first, String second) {
    client.run(KEY + first.formatted("DELETE FROM t"));
    assertThat(other.run(KEY + second.formatted("DELETE FROM t"))).isEqualTo("DELETE 1000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"CREATE TABLE t (k INTEGER) | 42P07", "SELECT 1 / 0 | 22012", "SELEC | 42601"})
  void aRepeatGetsTheErrorsFromWhichTheFirstRecovered(String failing, String state) {
    for (SessionTestClient sender : List.of(client, other)) {
      sender.run(KEY + "BEGIN; SAVEPOINT p");
      assertThat(sender.error(failing)).startsWith(state);
      assertThat(sender.run("ROLLBACK TO p; DELETE FROM t")).isEqualTo("DELETE 1000");
      assertThat(sender.run("COMMIT")).isEqualTo("COMMIT");
    }
    other.run(KEY + "BEGIN; SAVEPOINT p");
    assertThat(other.error(failing)).startsWith(state);
    assertThat(other.error("ROLLBACK")).startsWith("40003").contains("has been committed");
  }

  @Test
  void theQueriesBeforeAStatementThatCannotBeRolledBackKeepTheirRows() {
    for (int sending = 0; sending < 2; sending++) {
      SessionTestClient admin = cluster.first().connect("bob");
      assertThat(admin.run(KEY + "BEGIN; SELECT count(*) FROM t")).isEqualTo("1000");
      admin.run("CREATE USER eve");
      assertThat(admin.run("SELECT count(*) FROM t")).isEqualTo("1000");
      admin.run("DELETE FROM t WHERE v = 1; COMMIT");
    }
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("900");
  }

  @Test
  void aQueryWhoseClientLeavesBeforeItsRowsKeepsThem() {
    var unread = (StatementReply.Rows) keyedReply("SELECT count(*) FROM t");
    client.session().close();
    unread.rows().close();
    assertThat(other.run("TRUNCATE t; " + KEY + "SELECT count(*) FROM t")).isEqualTo("1000");
  }

  @Test
  void aCancelAfterAQuerysKeyIsDoneGivesNoDefiniteError() {
    var unread = (StatementReply.Rows) keyedReply("SELECT count(*) FROM t");
    client.session().cancel();
    assertThat(other.run(KEY + "SELECT count(*) FROM t")).isEqualTo("1000");
    try (var rows = unread.rows()) {
      assertThat(rows.next()).isPresent();
    } catch (StowageException e) {
      assertThat(client.session().settle(e).state().code()).isEqualTo("40003");
    }
  }

  @Test
  void noRowsAreSentThatCouldNotBeKeptBecauseTheirCoordinatorWasDeclaredDead() {
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(1);
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> {
              cluster.declareDead(cluster.first());
              successor.tick();
            });
    assertThat(client.error(KEY + "SELECT count(*) FROM t")).matches("(40003|53000) .*");
  }

  @Test
  void aResultThatIsTooLargeToKeepIsDeliveredWholeAndOnlyThenUsesItsKeyUp() {
    ((StatementReply.Rows) keyedReply(LARGE_QUERY)).rows().close();
    assertThat(other.run(KEY + LARGE_QUERY)).isEqualTo(other.run(LARGE_QUERY));
    assertThat(other.error(KEY + LARGE_QUERY)).startsWith("0A000").contains("not kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void aDroppedUserGetsNoKeptRows(String begin) {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve");
    SessionTestClient eve = cluster.first().connect("eve");
    eve.run(KEY + "SELECT 1");
    admin.run("DROP USER eve");
    assertThat(eve.error(KEY + begin + "SELECT 1")).startsWith("28000");
  }

  @Test
  void aRepeatedQueryIsDescribedAsItWas() {
    SqlStatement query = client.session().parse("SELECT k FROM t WHERE k = $1").getFirst();
    Supplier<StatementDescription> send =
        () -> {
          client.run(KEY);
          StatementDescription description =
              client.session().describe(query, List.of(Optional.empty()));
          var reply =
              client
                  .session()
                  .execute(
                      query,
                      List.of(new ParameterValue.Untyped(Optional.of("1"))),
                      new ParameterOrigin(description.parameters(), Optional.empty()));
          ((StatementReply.Rows) reply).rows().close();
          return description;
        };
    StatementDescription first = send.get();
    other.run("CREATE OR REPLACE TABLE t (k TEXT)");
    assertThat(send.get()).isEqualTo(first);
  }

  @Test
  void aKeyNamesAllTheQueriesOfItsMessage() {
    String message = KEY + "SELECT count(*) FROM t; SELECT max(k) FROM t";
    client.message(message);
    client.run("TRUNCATE t");
    assertThat(other.message(message)).isEqualTo("1000");
  }

  @Test
  void aQueryWhoseRowsWereNotKeptDoesNotReadThePresentTables() {
    client.run(KEY + "BEGIN; " + LARGE_QUERY + "; DELETE FROM t; COMMIT");
    assertThat(other.error(KEY + "BEGIN; " + LARGE_QUERY))
        .startsWith("40003")
        .contains("has been committed");
    assertThat(other.run("DELETE FROM t; COMMIT")).isEqualTo("COMMIT");
  }

  @Test
  void everyRejectedWriteIsRejectedAgain() {
    for (SessionTestClient sender : List.of(client, other)) {
      sender.run(KEY + "BEGIN; SAVEPOINT p");
      for (int row = 0; row < 30; row++) {
        assertThat(sender.error("INSERT INTO t VALUES ('bad%d')".formatted(row)))
            .startsWith("22P02");
        sender.run("ROLLBACK TO p");
      }
      assertThat(sender.run("DELETE FROM t; COMMIT")).isEqualTo("COMMIT");
    }
  }

  @Test
  void aCopyThatFailedOnItsRowsAsksForThemAgain() {
    for (SessionTestClient sender : List.of(client, other)) {
      sender.run(KEY + "BEGIN; SAVEPOINT p");
      try (var sink = ((StatementReply.CopyIn) sender.reply("COPY t FROM STDIN")).sink()) {
        StowageException error =
            catchThrowableOfType(
                StowageException.class,
                () -> {
                  sink.write(StandardCharsets.UTF_8.encode("x\t1\n"));
                  var _ = sink.finish();
                });
        assertThat(sender.session().settle(error).state().code()).isEqualTo("22P02");
      }
      assertThat(sender.error("ROLLBACK TO p; COPY missing FROM STDIN")).startsWith("42P01");
      assertThat(sender.run("ROLLBACK TO p; DELETE FROM t; COMMIT")).isEqualTo("COMMIT");
    }
  }

  @Test
  void aQueryThatFailedFailsAgainThoughItsTableExistsNow() {
    for (SessionTestClient sender : List.of(client, other)) {
      assertThat(sender.error(KEY + "BEGIN; SAVEPOINT p; TABLE u")).startsWith("42P01");
      assertThat(sender.run("ROLLBACK TO p; CREATE TABLE u AS SELECT 1; TABLE u")).isEqualTo("1");
      assertThat(sender.run("COMMIT")).isEqualTo("COMMIT");
    }
  }

  @Test
  void aRepeatThatHasLookedAtTheCatalogsIsNotTakenForOtherWork() {
    String look = KEY + "BEGIN; SELECT count(*) FROM pg_class WHERE relname = 'u'; ";
    client.run(look + "CREATE TABLE u (k int); INSERT INTO u VALUES (1); COMMIT");
    assertThat(other.error(look + "INSERT INTO u VALUES (1); COMMIT"))
        .startsWith("40003")
        .contains("has been committed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "t | REVOKE SELECT ON t FROM eve",
        "t | REVOKE SELECT ON t FROM eve; ALTER TABLE t RENAME TO u",
        "t | REVOKE SELECT ON t FROM eve; DROP TABLE t CASCADE",
        "w | REVOKE SELECT ON w FROM eve",
        "t | DELETE FROM t; ALTER TABLE t COMPACT",
        "w | DELETE FROM t WHERE k > 9; ALTER TABLE t COMPACT"
      })
  void keptRowsAreWithheldOnceTheyAreRevokedOrErased(String relation, String change) {
    cluster.first().connect("bob").run("CREATE USER eve");
    client.run("CREATE VIEW w AS TABLE t; GRANT SELECT ON t, w TO eve");
    SessionTestClient eve = cluster.first().connect("eve");
    String query = "SELECT max(k) FROM " + relation;
    eve.run(KEY + query);
    client.run("INSERT INTO t VALUES (2000)");
    assertThat(eve.run(KEY + query)).isEqualTo("1000");
    client.run(change);
    assertThat(eve.error(KEY + query)).startsWith("0A000");
    assertThat(eve.error(KEY + "BEGIN; " + query)).startsWith("40003");
  }

  private StatementReply keyedReply(String query) {
    client.run(KEY);
    return client.reply(query);
  }
}
