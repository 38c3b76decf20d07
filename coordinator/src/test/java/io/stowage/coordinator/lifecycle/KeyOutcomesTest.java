package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.session.ParameterOrigin;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueTextFormat;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client is told when it sends a job or a transaction again under its key. */
class KeyOutcomesTest extends InMemoryClusterTestBase {
  private static final String KEY = "SET job_key = 'k'; ";

  /** Its rows are too many to be kept with a key. */
  private static final String LARGE_QUERY =
      "SELECT md5((i + k)::text) FROM source, generate_series(1, 80000) g(i)";

  private static final String COPY = "COPY t FROM STDIN";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    client.run("CREATE TABLE t (k INTEGER); CREATE TABLE source AS SELECT 1 AS k");
    other = elsewhere();
  }

  private static String stateOf(Runnable work) {
    return SessionTestClient.errorOf(
        CompletableFuture.supplyAsync(
            () -> {
              work.run();
              return "success";
            },
            Runnable::run));
  }

  private static void describe(SessionTestClient client, String sql, boolean infersTypes) {
    var _ =
        client
            .session()
            .describe(
                client.session().parse(sql).getFirst(), List.of(Optional.empty()), infersTypes);
  }

  /** Cancels a COPY while its rows arrive, and gives what its client is told. */
  private static String interruptedCopy(SessionTestClient client) {
    try (CopyInSink sink = ((StatementReply.CopyIn) client.reply(COPY)).sink()) {
      client.session().cancel();
      var _ = sink.finish();
      return "success";
    } catch (StowageException e) {
      return client.session().settle(e).state().code();
    }
  }

  @Test
  void aRepeatWhoseTablesAreGoneIsNotToldThatItFailed() {
    String insert = "INSERT INTO t SELECT * FROM source WHERE k = $1";
    ParameterValue one = new ParameterValue.Untyped(Optional.of("1"));
    client.run(KEY + insert, one);
    client.run("DROP TABLE source");

    other.run(KEY);
    assertThat(stateOf(() -> describe(other, insert, true)))
        .startsWith("40003")
        .contains("has been committed");
    other.run(KEY);
    describe(other, insert, false);
    assertThat(other.run(insert, one)).isEqualTo("INSERT 0 1");
    other.run(KEY);
    assertThat(stateOf(() -> describe(other, insert + " + 1", true))).startsWith("42P01");
  }

  @Test
  void aRepeatedCopyThatIsInterruptedIsNotToldThatItFailed() {
    client.run(KEY);
    client.copy(COPY, "1\n");
    other.run(KEY);
    assertThat(interruptedCopy(other)).isEqualTo("40003");
  }

  @Test
  void theErrorOfAnInterruptedCopyIsTheOutcomeOfItsKey() {
    other.run(KEY);
    assertThat(interruptedCopy(other)).isEqualTo("57014");
    client.run(KEY);
    assertThat(stateOf(() -> client.copy(COPY, "1\n"))).startsWith("57014");
  }

  @Test
  void anInterruptedCopyFencesAnEarlierSendingOfItsTransaction() {
    client.run(KEY + "BEGIN");
    client.copy(COPY, "1\n");
    other.run(KEY + "BEGIN");
    assertThat(interruptedCopy(other)).isEqualTo("57014");
    assertThat(client.error("COMMIT")).startsWith("57014");
  }

  @Test
  void anErrorAfterASavepointIsTheOutcomeOnceTheTransactionIsGivenUp() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p";
    client.run(start);
    assertThat(other.error(start + "; SELECT 1 / 0")).startsWith("22012");
    other.run("ROLLBACK");
    assertThat(client.error("COMMIT")).startsWith("22012");
  }

  @Test
  void anErrorAfterASavepointIsTheOutcomeOnceItsClientLeaves() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p";
    client.run(start);
    assertThat(other.error(start + "; SELECT 1 / 0")).startsWith("22012");
    other.session().close();
    assertThat(client.error("COMMIT")).startsWith("22012");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "INSERT INTO t VALUES (1)", "DELETE FROM t; INSERT INTO t VALUES (1)"})
  void anErrorAfterASavepointIsTheOutcomeOnceAnotherSendingArrives(String writes) {
    String start = KEY + "BEGIN; " + writes + "; SAVEPOINT p";
    String rest = "INSERT INTO t VALUES (2); COMMIT";
    client.run(start + "; TABLE t");
    assertThat(other.error(start + "; SELECT 1 / 0")).startsWith("22012");
    assertThat(other.error("ROLLBACK TO unknown")).startsWith("3B001");

    assertThat(client.error(rest)).as("rolled back").startsWith("40003");
    assertThat(client.error("ROLLBACK; " + start + "; " + rest)).startsWith("22012");
    assertThat(other.error("ROLLBACK TO p; " + rest)).as("one outcome").startsWith("22012");
    client.run("ROLLBACK");
    assertThat(client.run("TABLE t")).isEmpty();
  }

  @Test
  void anErrorAfterASavepointIsTheOutcomeOnceItsCoordinatorDies() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p";
    other.run(start);
    assertThat(client.error(start + "; SELECT 1 / 0")).startsWith("22012");
    cluster.declareDead(cluster.first());
    assertThat(other.error("COMMIT")).startsWith("22012");
  }

  @Test
  void aSendingThatHasRecoveredFencesNoOther() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p";
    assertThat(other.error(start + "; SELECT 1 / 0")).startsWith("22012");
    other.run("ROLLBACK TO p");
    assertThat(client.run(start + "; COMMIT; TABLE t")).isEqualTo("1");
    assertThat(other.error("COMMIT")).startsWith("40003");
    assertThat(other.run(start + "; COMMIT; TABLE t")).isEqualTo("1");
  }

  @Test
  void aClientThatLeavesAfterItHasRecoveredLeavesItsKeyFree() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); SAVEPOINT p";
    assertThat(other.error(start + "; SELECT 1 / 0")).startsWith("22012");
    other.run("ROLLBACK TO p");
    other.session().close();
    assertThat(client.run(start + "; COMMIT; TABLE t")).isEqualTo("1");
  }

  @Test
  void aRepeatedTransactionHasItsTemporaryTables() {
    String work =
        KEY
            + "BEGIN; CREATE TEMP TABLE stage AS SELECT 1 AS k; INSERT INTO t TABLE stage; INSERT INTO stage VALUES (2); SELECT count(*) FROM stage";
    for (SessionTestClient each : List.of(client, other, client)) {
      assertThat(each.run(work)).isEqualTo("2");
      assertThat(each.run("COMMIT; SELECT count(*), (SELECT count(*) FROM t) FROM stage"))
          .isEqualTo("2|1");
    }
  }

  @Test
  void aRepeatGoesOnAfterAQueryThatItCannotAnswer() {
    String rest = "INSERT INTO t TABLE source; DROP TABLE source; COMMIT";
    client.run(KEY + "BEGIN; " + LARGE_QUERY + "; " + rest);
    assertThat(other.error(KEY + "BEGIN; " + LARGE_QUERY))
        .startsWith("40003")
        .contains("has been committed");
    assertThat(other.run(rest)).isEqualTo("COMMIT");
    assertThat(other.run("TABLE t")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void aQueryBeforeItsMessagesKeyIsPartOfTheRepeat(String form) {
    String message = form.formatted("TABLE source; " + KEY + "DROP TABLE source");
    assertThat(client.message(message)).isEqualTo(other.message(message));
  }

  @Test
  void aRepeatThatSkippedWritesAfterAnErrorIsNotToldThatItIsAnotherJob() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); " + LARGE_QUERY + "; DROP TABLE source";
    client.message(start);
    client.message("COMMIT");
    assertThat(SessionTestClient.errorOf(other.startMessage(start))).startsWith("40003");
    assertThat(other.error("COMMIT")).startsWith("40003");
  }

  @Test
  void aRepeatGoesOnAfterADescriptionThatItCannotGive() {
    client.run(KEY + "BEGIN; DROP TABLE source; COMMIT");
    other.run(KEY + "BEGIN");
    assertThat(stateOf(() -> describe(other, "TABLE source", true))).startsWith("40003");
    assertThat(other.run("DROP TABLE source; COMMIT")).isEqualTo("COMMIT");
  }

  @Test
  void aRepeatDoesNotNeedTheSchemaThatItsFirstSendingDropped() {
    String work =
        KEY
            + "BEGIN; CREATE SCHEMA s; SET LOCAL search_path = s; CREATE TABLE u AS SELECT 1; INSERT INTO public.t TABLE u; DROP SCHEMA s CASCADE; COMMIT";
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run(work);
    assertThat(admin.run(work + "; TABLE t")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO u VALUES (1)", "TABLE u"})
  void aBatchThatFailedWhileItsFirstStatementWasPreparedKeepsThatError(String first) {
    String rest = "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)";
    client.run(KEY);
    assertThat(stateOf(() -> describe(client, first, true))).startsWith("42P01");
    client.run("CREATE TABLE u (k INTEGER)");
    assertThat(other.error(KEY + "BEGIN; " + first + "; " + rest + "; COMMIT")).startsWith("42P01");
    assertThat(other.error("ROLLBACK; " + KEY + "BEGIN; " + rest + "; COMMIT")).startsWith("22023");
    assertThat(other.run("ROLLBACK; TABLE t")).isEmpty();
  }

  @Test
  void aTransactionThatFailedInItsFirstWriteIsRepeatedWithOrWithoutBegin() {
    String write = "INSERT INTO u VALUES (1)";
    assertThat(client.error(KEY + "BEGIN; " + write)).startsWith("42P01");
    other.run("CREATE TABLE u (k INTEGER)");
    assertThat(other.error(KEY + write)).startsWith("42P01");
    assertThat(other.error(KEY + "BEGIN; " + write + "; COMMIT")).startsWith("42P01");
    assertThat(other.error("ROLLBACK; " + KEY + "BEGIN; " + write + "; TRUNCATE t; COMMIT"))
        .startsWith("42P01");
    assertThat(other.run("ROLLBACK; TABLE u")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "INSERT INTO t VALUES (2); COMMIT"})
  void aTransactionOnATemporaryTableIsNotOneOnThePublishedTableOfThatName(String end) {
    String work = KEY + "BEGIN; INSERT INTO t VALUES (1); " + end;
    client.run("CREATE TEMP TABLE t (k INTEGER); " + work);
    assertThat(other.error(work)).startsWith("22023");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET job_key = 'k'; CREATE TABLE u AS SELECT 1; INSERT INTO t VALUES (1)",
        "CREATE TABLE u AS SELECT 1; INSERT INTO t VALUES (1); SET job_key = 'k'",
        "BEGIN; CREATE TABLE u AS SELECT 1; SET job_key = 'k'; INSERT INTO t VALUES (1); COMMIT",
        "SET job_key = 'k'; TABLE source; INSERT INTO t VALUES (1)",
        "SELECT set_config('job_key', 'k', false); TABLE source; INSERT INTO t VALUES (1)",
        "SET job_key = 'k'; CREATE USER eve; INSERT INTO t VALUES (1); CREATE USER tom"
      })
  void aKeyNamesItsWholeMessage(String message) {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.message(message);
    admin.message(message);
    assertThat(admin.run("TABLE t")).isEqualTo("1");
    assertThat(admin.run("SHOW job_key")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT", "BEGIN; %s; DELETE FROM source; COMMIT"})
  void aKeyStandsForTheSearchPathAndTheTimeZone(String form) {
    String write = KEY + form.formatted("INSERT INTO t VALUES (1)");
    client.run("CREATE SCHEMA s; CREATE TABLE s.t (k INTEGER); " + write);
    assertThat(other.error("SET search_path = s, public; " + write)).startsWith("22023");
    assertThat(other.error("RESET ALL; SET TIME ZONE 'Asia/Tokyo'; " + write)).startsWith("22023");
    assertThat(other.run("SET TIME ZONE 'Etc/UTC'; " + write + "; TABLE t")).isEqualTo("1");
  }

  @Test
  void aKeyStandsForTheSearchPathThatCurrentSchemaReads() {
    String write = KEY + "INSERT INTO s.t SELECT length(current_schema())";
    client.run("CREATE SCHEMA s; CREATE TABLE s.t (k INTEGER)");
    client.run(write);
    other.run("SET search_path = s");
    assertThat(other.error(write)).startsWith("22023").contains("search path");
    assertThat(other.run("RESET search_path; " + write + "; TABLE s.t")).isEqualTo("6");
  }

  @ParameterizedTest
  @CsvSource({
    "s, public, ''",
    "public, s, ''",
    "s, other, ''",
    "public, s, DELETE FROM s.t WHERE k = 0",
    "s, other, DROP VIEW s.near"
  })
  void aKeyStandsForTheSearchPathThatAViewReads(String first, String second, String rest) {
    String work = "SET search_path = %s; " + KEY + "INSERT INTO s.t TABLE s.near; " + rest;
    client.run(
        "CREATE SCHEMA s; CREATE SCHEMA other; CREATE TABLE s.t (k INTEGER); CREATE VIEW s.far AS SELECT length(CURRENT_SCHEMA()) AS k; CREATE VIEW s.near AS TABLE s.far");
    client.message(work.formatted(first));
    assertThat(stateOf(() -> other.message(work.formatted(second))))
        .startsWith("22023")
        .contains("search path");
    other.message(work.formatted(first));
    assertThat(other.run("TABLE s.t")).isEqualTo(Integer.toString(first.length()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "DELETE FROM source; COMMIT"})
  void aKeyStandsForTheTypesThatBothSendingsDeclare(String end) {
    Consumer<ParameterValue> send =
        three -> {
          client.run(KEY + "BEGIN");
          client.run("INSERT INTO t VALUES ($1 / 2 * 2)", three);
          client.run(end);
        };
    Function<DataType, ParameterValue> threeAs =
        type -> new ParameterValue.Typed(new Literal(ValueTextFormat.parse(type, "3"), type));
    send.accept(threeAs.apply(DataType.INTEGER));
    send.accept(threeAs.apply(DataType.BIGINT));
    send.accept(new ParameterValue.Untyped(Optional.of("3")));
    assertThat(stateOf(() -> send.accept(threeAs.apply(DataType.DOUBLE)))).startsWith("22023");
    assertThat(client.run("TABLE t")).isEqualTo("2");
  }

  @Test
  void aRepeatMayDeclareAParameterOfAnotherStatement() {
    var open = new ParameterValue.Untyped(Optional.of("3"));
    var text = new ParameterValue.Text("3");
    var number =
        new ParameterValue.Typed(
            new Literal(ValueTextFormat.parse(DataType.INTEGER, "3"), DataType.INTEGER));
    for (List<ParameterValue> sent :
        List.<List<ParameterValue>>of(List.of(text, open, open), List.of(open, number, open))) {
      client.run(KEY + "BEGIN");
      client.run("INSERT INTO t VALUES (length($1))", sent.get(0));
      client.run("INSERT INTO t VALUES ($1), ($2)", sent.get(1), sent.get(2));
      client.run("COMMIT");
    }
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "DELETE FROM source; COMMIT"})
  void aKeyStandsForTheRowsThatItsTransactionCopies(String end) {
    Consumer<String> load =
        rows -> {
          client.run(KEY + "BEGIN");
          client.copy(COPY, rows);
          client.run(end);
        };
    load.accept("1\n");
    load.accept("1\n");
    assertThat(stateOf(() -> load.accept("2\n"))).startsWith("22023");
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aWriteToAnotherSessionsTemporaryTableIsAnotherJob() {
    String write = "CREATE TEMP TABLE stage (k INTEGER); " + KEY + "INSERT INTO stage VALUES (1)";
    client.run(write);
    assertThat(other.error(write)).startsWith("22023");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "INSERT INTO t VALUES (2); COMMIT", "TABLE t; COMMIT"})
  void aTransactionThatIsLostWithItsCoordinatorLeavesItsKeyFree(String rest) {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); ";
    client.run(start);
    cluster.declareDead(cluster.first());
    assertThat(client.error(rest)).startsWith("40003");
    assertThat(other.run(start + rest)).isEqualTo("COMMIT");
    assertThat(other.run("SELECT count(*) FROM t WHERE k = 1")).isEqualTo("1");
  }

  @Test
  void anExportThatIsLostWithItsTransactionLeavesItsKeyFree(@TempDir Path lake) throws IOException {
    String url = "file://" + lake.toRealPath();
    cluster
        .first()
        .connect(BuiltInUsers.ADMIN)
        .run("CREATE LOCATION lake '%s'; GRANT ALL ON LOCATION lake TO ann".formatted(url));
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); ";
    String export = "COPY t TO '%s/out'".formatted(url);
    client.run(start);
    client.session().close();
    assertThat(client.error(export)).startsWith("40003");
    assertThat(other.run(start + export + "; COMMIT; TABLE t")).isEqualTo("1");
  }

  @Test
  void aCopyThatIsLostWithItsCoordinatorLeavesItsKeyFree() {
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(1);
    SessionTestClient again = successor.connect("ann");
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              cluster.declareDead(cluster.first());
              successor.tick();
            });
    client.run(KEY);
    assertThat(stateOf(() -> client.copy(COPY, "1\n"))).startsWith("53000");
    again.run(KEY);
    assertThat(again.copy(COPY, "1\n")).isEqualTo("COPY 1");
    assertThat(again.run("TABLE t")).isEqualTo("1");
  }

  @Test
  void aKeyedJobKeepsItsTemporaryTablesAfterItsClientHasGone() {
    client.run("CREATE TEMP TABLE stage AS SELECT 7 AS k");
    cluster.first().before(JobCatalogCommand.Submit.class, client.session()::close);
    client.run(KEY + "INSERT INTO t TABLE stage");
    assertThat(other.run("TABLE t")).isEqualTo("7");
    assertThat(client.error("TABLE stage")).startsWith("57P01");
  }

  @Test
  void theCatalogsClockAloneSaysWhetherAKeyHasExpired() {
    String transaction = KEY + "BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); COMMIT";
    client.run(transaction);
    cluster.advanceClock(Duration.ofHours(25));
    other.run(transaction);
    assertThat(other.run("SELECT count(*) FROM t")).isEqualTo("4");
  }

  @Test
  void aCoordinatorWhoseClockIsADayAheadKnowsARepeat() {
    cluster.advanceClock(Duration.ofHours(-25));
    String transaction = KEY + "BEGIN; INSERT INTO t TABLE source; DROP TABLE source; COMMIT";
    client.run(transaction);
    assertThat(other.run(transaction)).isEqualTo("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mine, public | INSERT INTO t VALUES (1)                     | CREATE TABLE mine.t (k INTEGER)      | has been committed
          public, mine | INSERT INTO own VALUES (1)                   | CREATE TABLE public.own (k INTEGER)  | has been committed
          mine, public | INSERT INTO t TABLE source                   | CREATE VIEW mine.source AS SELECT 2  | success
          mine, public | INSERT INTO t VALUES (1); DELETE FROM source | CREATE TABLE mine.source (k INTEGER) | has been committed
          public       | INSERT INTO t VALUES (1); DELETE FROM source | CREATE TEMP TABLE source (k INTEGER) | success
          new, public  | CREATE OR REPLACE TABLE u AS SELECT 1        | CREATE SCHEMA new                    | success
          """)
  void aRepeatWritesNothingThoughItsNamesHaveComeToMeanOtherTables(
      String path, String writes, String hide, String told) {
    client.run("CREATE SCHEMA mine; CREATE TABLE mine.own (k INTEGER); SET search_path = " + path);
    client.message(KEY + writes);
    client.run(hide);
    for (String again : List.of(writes, "BEGIN; " + writes + "; COMMIT")) {
      String before = client.run("SELECT max(id) FROM system.jobs");
      assertThat(stateOf(() -> client.message(KEY + again))).contains(told);
      client.run("ROLLBACK");
      assertThat(client.run("SELECT max(id) FROM system.jobs")).isEqualTo(before);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO own VALUES (1)                                 | DROP TABLE mine.own
          INSERT INTO t TABLE own                                    | ALTER TABLE mine.own RENAME TO old
          INSERT INTO own VALUES (1)                                 | CREATE OR REPLACE TABLE mine.own (j TEXT)
          INSERT INTO own VALUES (1); DELETE FROM own                | DROP SCHEMA mine CASCADE
          INSERT INTO t VALUES (1)                                   | DROP TABLE t; CREATE TABLE mine.t (k INTEGER)
          INSERT INTO public.t VALUES (1)                            | CREATE TABLE mine.t (k INTEGER)
          CREATE TABLE u AS SELECT 1                                 | CREATE TABLE public.u (k INTEGER)
          CREATE TABLE u AS SELECT 1                                 | DROP SCHEMA mine CASCADE
          DROP TABLE own                                             | SELECT 1
          ALTER TABLE own RENAME TO source                           | SELECT 1
          CREATE TABLE t AS TABLE t                                  | SELECT 1
          INSERT INTO t VALUES (1); CREATE TABLE mine.t (k INTEGER)  | SELECT 1
          INSERT INTO t VALUES (1); ALTER TABLE own RENAME TO t      | SELECT 1
          INSERT INTO t VALUES (1); CREATE TEMP TABLE t (k INTEGER)  | SELECT 1
          CREATE TABLE u (k INTEGER); CREATE SCHEMA new              | SELECT 1
          CREATE TEMP TABLE t AS TABLE source; DELETE FROM t; DROP TABLE source | SELECT 1
          """)
  void aRepeatGetsItsOutcomeWhateverItsNamesMeanNow(String writes, String change) {
    String work = "SET search_path = new, mine, public; " + KEY + writes;
    client.run(
        "CREATE SCHEMA mine; CREATE TABLE mine.own (k INTEGER); CREATE TABLE own (k INTEGER)");
    client.message(work);
    other.run(change);
    String jobs = "SELECT count(*) FROM system.jobs WHERE job_key = 'k'";
    for (SessionTestClient each : List.of(client, other)) {
      each.message(work);
      assertThat(each.run(jobs)).isEqualTo("1");
    }
  }

  @Test
  void aWriteToATemporaryTableDoesNotStandForOneToAPublishedTable() {
    String work = KEY + "BEGIN; INSERT INTO source VALUES (1); INSERT INTO t VALUES (2); COMMIT";
    client.run("CREATE TEMP TABLE source (k INTEGER); " + work);
    assertThat(other.error(work)).startsWith("22023");
    assertThat(client.run("DROP TABLE source; " + work)).isEqualTo("COMMIT");
    assertThat(other.run("DROP TABLE source; " + work)).isEqualTo("COMMIT");
  }

  @Test
  void aRepeatOnANewConnectionDoesNotNeedTheTemporaryTableThatItRead() {
    String write = KEY + "INSERT INTO t TABLE source";
    client.run("CREATE TEMP TABLE source AS VALUES (1), (2); " + write);
    assertThat(other.run(write)).isEqualTo("INSERT 0 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          RESET planner | RESET planner         | DROP TABLE source
          RESET planner | RESET planner         | CREATE OR REPLACE TABLE source (k TEXT)
          BEGIN         | DELETE FROM t; COMMIT | DROP TABLE source
          """)
  void aRepeatIsToldTheTypesThatItsParametersHad(String start, String end, String change) {
    ClientSession session = client.session();
    SqlStatement insert =
        session.parse("INSERT INTO t SELECT 1 FROM source WHERE k = $1").getFirst();
    Supplier<List<PgType>> send =
        () -> {
          client.run(KEY + start);
          List<PgType> types = session.describe(insert, List.of(Optional.empty())).parameters();
          var _ =
              session.execute(
                  insert,
                  List.of(new ParameterValue.Untyped(Optional.of("1"))),
                  new ParameterOrigin(types, Optional.empty()));
          client.run(end);
          return types;
        };
    List<PgType> first = send.get();
    other.run(change);
    assertThat(send.get()).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({"new, 25001", "old, 40003"})
  void aJobThatFollowsAnOpenRepeatIsToldOfItsOwnKey(String key, String state) {
    String work = KEY + "BEGIN; " + LARGE_QUERY + "; DROP TABLE source; COMMIT";
    String next = "BEGIN; SET job_key = '%s'; INSERT INTO t VALUES (2); COMMIT";
    client.message(next.formatted("old"));
    client.message(work);
    assertThat(SessionTestClient.errorOf(other.startMessage(work))).startsWith("40003");

    assertThat(SessionTestClient.errorOf(other.startMessage(next.formatted(key))))
        .startsWith(state);
    assertThat(other.error("INSERT INTO t VALUES (3)")).doesNotStartWith("no error");
    other.run("ROLLBACK");
    assertThat(other.message(next.formatted(key))).isEqualTo("COMMIT");
  }

  @Test
  void aRepeatThatHasFailedBeforeItsKeyLearnsOfItsOutcomeWhenItSetsIt() {
    String start = "BEGIN; CREATE TABLE u (k INTEGER); ";
    client.run(KEY + start + "COMMIT");
    assertThat(other.error(start)).startsWith("42P07");
    assertThat(other.error("SET job_key = 'unused'")).startsWith("25P02");
    assertThat(other.error(KEY)).startsWith("40003").contains("has been committed");
    assertThat(other.error("COMMIT")).startsWith("40003");
    assertThat(other.run("SET job_key = 'unused'; INSERT INTO t VALUES (1)"))
        .isEqualTo("INSERT 0 1");
  }

  /** A driver without autocommit wraps the SET in a transaction of its own. */
  @Test
  void aKeyThatIsCommittedWithoutAJobNamesTheNextJob() {
    String work = "BEGIN; " + KEY + "COMMIT; BEGIN; INSERT INTO t VALUES (1); COMMIT";
    client.run(work);
    assertThat(other.error(work)).startsWith("55000").contains("SET that key", "RESET job_key");
    assertThat(other.run("ROLLBACK; BEGIN; " + KEY + "INSERT INTO t VALUES (1); COMMIT; TABLE t"))
        .isEqualTo("1");
  }

  @Test
  void aCompactionGetsNoDefiniteErrorOnceItsKeyIsCommitted() {
    String compact = KEY + "ALTER TABLE t COMPACT";
    client.run("ALTER TABLE t ADD COLUMN v INT; INSERT INTO t VALUES (1, 1)");
    client.run(
        "ALTER TABLE t ADD LAYOUT by_k PARTITIONED BY HASH (k); ALTER TABLE t DROP COLUMN v");
    SessionTestClient admin = cluster.first().connect("bob");
    // The layout's files take a further job.
    cluster
        .first()
        .before(CatalogQuery.FindUnmetGoals.class, () -> admin.run("ALTER TABLE t OWNER TO bob"));
    assertThat(client.error(compact)).startsWith("40003").contains("42501");
    assertThat(other.error(compact)).startsWith("40003").contains("42501");

    admin.run("ALTER TABLE t OWNER TO ann");
    assertThat(other.run(compact)).isEqualTo("ALTER TABLE");
  }

  @Test
  void theFailureOfATransactionIsNeverSeenHalfRecorded() {
    String work = KEY + "BEGIN; INSERT INTO t VALUES (1); ";
    List<String> told = new ArrayList<>();
    other.run(work);
    client.run(work);
    // RELEASE is no job, so the only Abort would be the key's.
    cluster.first().before(JobCatalogCommand.Abort.class, () -> told.add(other.error("RELEASE p")));
    told.add(client.error("RELEASE p"));
    assertThat(told).allMatch(error -> error.startsWith("3B001"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO stage TABLE source", "INSERT INTO t TABLE stage"})
  void aJobThatLosesItsTemporaryTableIsNotToldThatItNeverExisted(String write) {
    client.run("CREATE TEMP TABLE stage AS SELECT 1 AS k");
    cluster
        .first()
        .before(JobCatalogCommand.Submit.class, () -> cluster.declareDead(cluster.first()));
    assertThat(client.error(write)).doesNotStartWith("42").contains("declared dead");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        KEY + "BEGIN; RESET ALL; INSERT INTO t VALUES (1); COMMIT",
        "BEGIN; INSERT INTO t VALUES (1); " + KEY + "RESET ALL; COMMIT"
      })
  void resetAllDoesNotTakeTheKeyFromItsTransaction(String work) {
    client.message(work);
    assertThat(other.message(work + "; TABLE t")).isEqualTo("1");
  }

  @Test
  void aRepeatDropsTheTemporaryTableThatIsNamedBesideAPublishedOne() {
    String work =
        KEY
            + "BEGIN; CREATE TEMP TABLE stage AS SELECT 1; DROP TABLE stage, source; CREATE TEMP TABLE stage AS SELECT 2; COMMIT; TABLE stage";
    assertThat(client.run(work)).isEqualTo("2");
    assertThat(other.run(work)).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO stage TABLE source",
        "DELETE FROM stage WHERE EXISTS (TABLE source)",
        "CREATE OR REPLACE TEMP TABLE stage AS TABLE source"
      })
  void aTemporaryTableThatARepeatCouldNotWriteGivesNoAnswer(String write) {
    String create = "CREATE TEMP TABLE stage AS SELECT 0 AS k; CREATE TEMP VIEW v AS TABLE stage";
    String work = KEY + "BEGIN; " + write + "; DROP TABLE source";
    other.run(create);
    other.run(work + "; COMMIT");
    client.run(create);
    client.run(work);
    assertThat(client.error("TABLE stage")).startsWith("40003").contains("has been committed");
    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    assertThat(client.error("TABLE stage")).startsWith("42P01");
    assertThat(client.error("TABLE v")).startsWith("42P01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TEMP VIEW v AS TABLE source; ALTER TABLE source RENAME TO gone",
        "CREATE TEMP VIEW w AS TABLE source; DROP VIEW w, v; DROP TABLE source"
      })
  void aTemporaryViewThatARepeatCouldNotChangeGivesNoAnswer(String writes) {
    for (SessionTestClient sender : List.of(other, client)) {
      sender.run("CREATE TEMP VIEW v AS SELECT 0 AS k");
      assertThat(sender.run(KEY + "BEGIN; " + writes + "; COMMIT")).isEqualTo("COMMIT");
    }
    assertThat(client.error("TABLE v")).startsWith("42P01");
  }

  @ParameterizedTest
  @CsvSource({"stage, ''", "base, ALTER TABLE base RENAME TO stage;"})
  void aTemporaryTableThatARepeatCouldNotWriteStillHidesAPublishedOne(String name, String last) {
    other.run("CREATE TABLE stage AS SELECT 77 AS k");
    for (SessionTestClient sender : List.of(other, client)) {
      sender.run("CREATE TEMP TABLE %s (k INTEGER)".formatted(name));
      sender.run(
          KEY
              + "BEGIN; INSERT INTO %s TABLE source; DROP TABLE source; %sCOMMIT"
                  .formatted(name, last));
    }
    assertThat(client.error("TABLE stage")).startsWith("42P01");
    assertThat(client.error("DELETE FROM stage")).startsWith("42P01");
    client.run("DROP TABLE IF EXISTS stage; CREATE TEMP TABLE stage AS SELECT 5 AS k");
    assertThat(client.run("TABLE stage")).isEqualTo("5");
    assertThat(client.run("TABLE public.stage")).isEqualTo("77");
    client.run("DISCARD TEMP");
    assertThat(client.run("TABLE stage")).isEqualTo("77");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TEMP VIEW stage AS TABLE base | INSERT INTO base TABLE source |
          CREATE TEMP VIEW v AS SELECT 1 FROM base; CREATE TEMP VIEW stage AS TABLE v | INSERT INTO base TABLE source |
          CREATE TEMP VIEW v AS TABLE base | INSERT INTO base TABLE source; ALTER VIEW v RENAME TO stage |
          CREATE TEMP VIEW v AS SELECT 1::INTEGER AS k; CREATE TEMP VIEW stage AS TABLE v | CREATE OR REPLACE TEMP VIEW v AS SELECT 2::INTEGER AS k FROM source |
          SELECT 1 | INSERT INTO base TABLE source; CREATE TEMP VIEW stage AS TABLE base |
          SELECT 1 | INSERT INTO base TABLE source; CREATE TEMP TABLE stage AS TABLE base |
          SELECT 1 | INSERT INTO base TABLE source; ALTER TABLE IF EXISTS base RENAME TO stage |
          SELECT 1 | INSERT INTO base TABLE source | ALTER TABLE IF EXISTS base RENAME TO stage
          SELECT 1 | CREATE TEMP TABLE stage AS TABLE source | CREATE TEMP TABLE IF NOT EXISTS stage (k INTEGER)
          SELECT 1 | CREATE TEMP TABLE stage AS TABLE source; CREATE TEMP TABLE IF NOT EXISTS stage (k INTEGER) |
          SELECT 1 | CREATE TEMP TABLE stage AS TABLE source | BEGIN; DROP TABLE stage; ROLLBACK
          """)
  void noNameThatWouldHaveBeenTemporaryReachesAPublishedTable(
      String before, String writes, String after) {
    other.run("CREATE TABLE stage AS SELECT 77 AS k");
    for (SessionTestClient sender : List.of(other, client)) {
      sender.run("CREATE TEMP TABLE base (k INTEGER); " + before);
      sender.run(KEY + "BEGIN; " + writes + "; ALTER TABLE source RENAME TO gone; COMMIT");
      sender.run(after == null ? "SELECT 1" : after);
    }
    assertThat(other.run("TABLE stage")).isNotEmpty().isNotEqualTo("77");
    assertThat(client.error("TABLE stage")).startsWith("42P01").contains("sent again");
    assertThat(client.error("DELETE FROM stage")).startsWith("42");
    assertThat(client.run("TABLE public.stage")).isEqualTo("77");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TEMP TABLE n AS TABLE source; DROP TABLE n | CREATE TABLE IF NOT EXISTS n AS SELECT 5
          CREATE TEMP VIEW n AS TABLE source; DROP VIEW n   | CREATE TABLE n AS SELECT 5
          CREATE TEMP TABLE n AS TABLE source | DROP TABLE n; CREATE TABLE n AS SELECT 5
          CREATE TEMP TABLE n AS TABLE source | ALTER TABLE n RENAME TO m; CREATE TABLE n AS SELECT 5
          CREATE TEMP TABLE n AS TABLE source | CREATE OR REPLACE TEMP TABLE n AS SELECT 5
          CREATE TEMP VIEW n AS TABLE source  | CREATE OR REPLACE TEMP VIEW n AS SELECT 5
          """)
  void whatARepeatCouldNotWriteIsDroppedRenamedAndReplacedAsUsual(String writes, String after) {
    String work = KEY + "BEGIN; " + writes + "; ALTER TABLE source RENAME TO gone; COMMIT";
    other.run(work);
    client.run(work);
    assertThat(client.run("SELECT count(*) FROM information_schema.columns")).isNotEmpty();
    assertThat(client.run(after + "; TABLE n")).isEqualTo("5");
  }

  @Test
  void aRepeatThatIsRolledBackKeepsNoNameTemporary() {
    other.run("CREATE TABLE stage AS SELECT 77 AS k");
    String work = KEY + "BEGIN; CREATE TEMP TABLE stage AS TABLE source; DROP TABLE source; ";
    other.run(work + "COMMIT");
    assertThat(client.run(work + "ROLLBACK; TABLE stage")).isEqualTo("77");
  }

  @Test
  void aTemporaryTableWhoseCreationIsCancelledInARepeatHidesAPublishedOne() {
    other.run("CREATE TABLE stage AS SELECT 77 AS k");
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); ";
    String create = "CREATE TEMP TABLE stage AS TABLE source; ";
    other.run(start + create + "COMMIT");
    client.run(start);
    cluster.first().before(JobCatalogCommand.Submit.class, () -> client.session().cancel());
    assertThat(client.error(create)).startsWith("40003").contains("has been committed", "57014");
    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    assertThat(client.error("DELETE FROM stage")).startsWith("42P01");
  }

  @Test
  void anotherTransactionUnderAUsedKeyCostsNoTemporaryTable() {
    other.run(KEY + "BEGIN; DROP TABLE source; COMMIT");
    client.run("CREATE TEMP TABLE stage AS SELECT 0 AS k");
    assertThat(client.error(KEY + "BEGIN; INSERT INTO stage TABLE source; COMMIT"))
        .startsWith("22023");
    assertThat(client.run("TABLE stage")).isEqualTo("0");
  }

  @Test
  void aRepeatIsToldIfItsWriteToATemporaryTableIsCancelled() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); CREATE TEMP TABLE stage (k INTEGER); ";
    String fill = "INSERT INTO stage TABLE source; ";
    other.run(start + fill + "COMMIT");
    client.run(start);
    cluster.first().before(JobCatalogCommand.Submit.class, () -> client.session().cancel());
    assertThat(client.error(fill)).startsWith("40003").contains("has been committed", "57014");
    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
  }

  @Test
  void aKeyEndsWithATransactionThatIsRolledBackAndCanBeSetAgain() {
    String work = "BEGIN; INSERT INTO t VALUES (1); ";
    client.message(KEY);
    client.message(work + "ROLLBACK");
    assertThat(client.run("SHOW job_key")).isEmpty();
    client.message(KEY + work + "COMMIT");
    client.message(KEY + work + "COMMIT");
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN; INSERT INTO t VALUES (1); COMMIT", "INSERT INTO t VALUES (1)"})
  void aKeyFromBeforeBeginOutlastsARollback(String retry) {
    for (SessionTestClient sender : List.of(client, other, client)) {
      List.of(KEY, "BEGIN", "INSERT INTO t VALUES (1)", "ROLLBACK", "TABLE source", retry)
          .forEach(sender::message);
    }
    assertThat(client.run("TABLE t")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM source", "UPDATE source SET k = 2"})
  void aRepeatFillsNoTemporaryTableFromRowsThatHaveChanged(String change) {
    client.run("CREATE VIEW v AS TABLE source");
    String work =
        KEY
            + "BEGIN; CREATE TEMP TABLE stage AS TABLE v; CREATE TEMP TABLE none AS TABLE v LIMIT 0; "
            + change
            + "; COMMIT";
    assertThat(client.run(work + "; TABLE stage")).isEqualTo("1");
    assertThat(other.run(work + "; TABLE none")).isEmpty();
    assertThat(other.error("TABLE stage")).startsWith("42P01").contains("sent again");
  }

  @Test
  void aRepeatWaitsIfItsWriteToATemporaryTableIsRefused() {
    String start = KEY + "BEGIN; INSERT INTO t VALUES (1); ";
    String rest = "CREATE TEMP TABLE stage AS TABLE source; COMMIT; TABLE stage";
    other.run(start + rest);
    client.run(start);
    cluster
        .first()
        .before(
            CatalogQuery.ReadTables.class,
            () -> {
              throw new StowageException(SqlState.INSUFFICIENT_RESOURCES, "the queue is full");
            });
    assertThat(client.run(rest)).isEqualTo("1");
  }

  @Test
  void aWriteWhoseTemporaryInputIsLostWithItsCoordinatorLeavesItsKeyFree() {
    InMemoryTestCluster.TestCoordinator successor = cluster.addCoordinator(1);
    String stage = "CREATE TEMP TABLE stage AS SELECT 1 AS k; ";
    String write = KEY + "INSERT INTO t TABLE stage";
    client.run(stage);
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class,
            () -> {
              cluster.declareDead(cluster.first());
              successor.tick();
            });

    assertThat(client.error(write)).startsWith("53000");
    assertThat(successor.connect("ann").run(stage + write + "; TABLE t")).isEqualTo("1");
  }
}
