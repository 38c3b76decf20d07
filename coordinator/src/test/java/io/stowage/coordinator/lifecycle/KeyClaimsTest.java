package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.sql.bind.ParameterValue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is claimed before its work starts, and only the latest sending can be published. */
class KeyClaimsTest extends InMemoryClusterTestBase {
  private static final String KEY = "SET job_key = 'k'; ";
  private static final String INSERT = "INSERT INTO t VALUES (1); ";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    client.run("CREATE TABLE t (k INTEGER)");
    other = elsewhere();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "TABLE t; ", "CREATE TABLE u AS SELECT 1; ", "SAVEPOINT p; TABLE t; "})
  void aLaterSendingRollsBackAnEarlierOne(String rest) {
    String start = KEY + "BEGIN; " + INSERT;
    client.run(start);
    other.run(start);

    assertThat(client.error(rest + "COMMIT")).startsWith("40003");
    assertThat(other.run(rest + "COMMIT; TABLE t")).isEqualTo("1");

    client.run("ROLLBACK");
    assertThat(client.run(start + rest + "COMMIT; TABLE t")).isEqualTo("1");
    assertThat(
            client.run("SELECT state FROM system.jobs WHERE sql_text LIKE 'INSERT%' ORDER BY id"))
        .isEqualTo("cancelled\ndone");
  }

  @Test
  void aJobByItselfRollsBackAnOpenSending() {
    client.run(KEY + "BEGIN; " + INSERT);
    assertThat(other.run(KEY + INSERT)).isEqualTo("INSERT 0 1");
    assertThat(client.error("SELECT count(*) FROM t")).startsWith("40003");
    assertThat(client.error("COMMIT")).startsWith("40003");
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  /** The later sending is committed as a statement of the earlier one begins, or as it ends. */
  @ParameterizedTest
  @ValueSource(classes = {JobCatalogCommand.Submit.class, JobCatalogCommand.Commit.class})
  void aTemporaryTableNeverGetsTheRowsOfBothSendings(Class<?> moment) {
    String start = KEY + "BEGIN; " + INSERT;
    String rest = "CREATE TEMP TABLE seen AS TABLE t; COMMIT; ";
    client.run(start);
    cluster.first().before(moment, () -> other.run(start + rest));
    assertThat(client.error(rest)).startsWith("40003");
    client.run("ROLLBACK");
    assertThat(client.error("TABLE seen")).startsWith("42P01");
    assertThat(client.run(start + rest + "TABLE seen")).isEqualTo("1");
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aTransactionWaitsForAJobThatIsRunningUnderItsKey() {
    CompletableFuture<String> second;
    try (var hold = cluster.holdTasks()) {
      var _ = other.start(KEY + INSERT);
      hold.awaitArrival();
      AtomicBoolean waiting = new AtomicBoolean();
      cluster.first().before(CatalogQuery.FindEndedJobs.class, () -> waiting.set(true));
      second = client.start(KEY + "BEGIN; " + INSERT);
      InMemoryTestCluster.eventually(waiting::get);
    }
    assertThat(second.join()).isEqualTo("INSERT 0 1");
    assertThat(client.run("COMMIT; TABLE t")).isEqualTo("1");
  }

  @Test
  void twoClientsThatBothSendAgainAtOnceGetAnOutcome() {
    String work = KEY + "BEGIN; " + INSERT.repeat(20) + "COMMIT";
    Function<SessionTestClient, CompletableFuture<Void>> insist =
        sender ->
            CompletableFuture.runAsync(
                () -> {
                  while (sender.error(work).startsWith("40003")) {
                    sender.run("ROLLBACK");
                  }
                },
                Thread::startVirtualThread);
    CompletableFuture.allOf(insist.apply(client), insist.apply(other)).join();
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE u (k INTEGER)", "SELECT 1", INSERT})
  void aKeyAfterTheFirstQueryOrWriteIsRefusedInEverySending(String first) {
    for (SessionTestClient sender : List.of(client, other)) {
      sender.message("BEGIN");
      sender.message(first);
      assertThat(SessionTestClient.errorOf(sender.startMessage(KEY + INSERT))).startsWith("25001");
      assertThat(sender.message("COMMIT")).isEqualTo("ROLLBACK");
    }
    assertThat(client.run("SELECT count(*) FROM system.tables")).isEqualTo("1");
    assertThat(client.run(KEY + INSERT + "TABLE t")).as("the key is free").isEqualTo("1");
  }

  @Test
  void aKeyMayFollowSettingsAndQueriesOfTheCatalogsAndMayBeSetAgain() {
    String work =
        "BEGIN; SET broadcast = off; SELECT count(*) FROM pg_class; SELECT set_config('job_key', 'k', false); "
            + INSERT
            + KEY
            + "COMMIT; TABLE t";
    assertThat(List.of(client.run(work), other.run(work))).containsOnly("1");
  }

  @Test
  void aReplayThatIsGivenASecondKeyCannotGoOnWithoutOne() {
    client.run(KEY + "BEGIN; " + INSERT + INSERT + "COMMIT");
    assertThat(other.error(KEY + "BEGIN; " + INSERT + "SAVEPOINT p; SET job_key = 'l'"))
        .startsWith("25001");
    assertThat(other.error("ROLLBACK TO p; " + INSERT + "COMMIT")).startsWith("3B001");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("2");
  }

  @Test
  void aReplayRunsNoStatementThatCannotBeRolledBack() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run(KEY + "BEGIN; INSERT INTO t VALUES (1); COMMIT");
    assertThat(admin.error(KEY + "BEGIN; INSERT INTO t VALUES (2); CREATE USER eve"))
        .startsWith("40003")
        .contains("has not run");
    assertThat(admin.run("ROLLBACK; SELECT name FROM system.users WHERE name = 'eve'")).isEmpty();
  }

  @Test
  void theLaterPartsOfABatchAreInDoubtUnderAKeyOfAnEarlierRelease() {
    String insert = "INSERT INTO t VALUES ($1)";
    ParameterValue one = new ParameterValue.Untyped(Optional.of("1"));

    client.run(KEY + insert, one);
    client.session().endMessage();
    cluster.first().interceptor =
        (request, call) ->
            request instanceof JobCatalogCommand.FindKeyHolder
                ? ((Optional<?>) call.get())
                    .map(
                        holder ->
                            new KeyHolder(((KeyHolder) holder).job(), SubmissionFingerprint.NONE))
                : call.get();
    for (int part = 2; part <= 3; part++) {
      assertThatThrownBy(
              () -> client.session().expect(client.session().parse(insert).getFirst(), List::of))
          .hasMessageContaining("an earlier release used the key");
      client.session().endMessage();
    }
  }

  /** So do psycopg's nested transaction() and psqlODBC. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsPublishedAfterAnErrorThatADriverUndoesBeforeItRollsBack(boolean hasOtherBegun) {
    String start = KEY + "BEGIN; " + INSERT;
    if (hasOtherBegun) {
      other.run(start);
    }
    assertThat(client.error(start + "SAVEPOINT p; SELECT 1 / 0")).startsWith("22012");
    client.run("ROLLBACK TO p; RELEASE p; ROLLBACK");

    assertThat(other.error((hasOtherBegun ? "" : start) + "COMMIT")).startsWith("22012");
    assertThat(client.run("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE u AS SELECT 1                       | Submit Commit
          SET job_key = 'k'; CREATE TABLE u AS SELECT 1    | Submit Commit
          SET job_key = 'k'; SELECT 1                      | Submit Finish
          BEGIN; TRUNCATE t; COMMIT                        | OpenWorkspace Submit Commit RunSchemaCommand
          SET job_key = 'k'; BEGIN; TRUNCATE t; COMMIT     | ClaimKey Submit Commit RunSchemaCommand
          """)
  void aKeyCostsNoCommandOfItsOwn(String work, String commands) {
    List<String> sent = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand<?> || request instanceof WorkspaceCommand) {
            sent.add(request.getClass().getSimpleName());
          }
          return call.get();
        };
    client.message(work);
    assertThat(String.join(" ", sent)).isEqualTo(commands);
  }
}
