package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionsTest extends InMemoryClusterTestBase {
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String TABLES = "SELECT name FROM system.tables ORDER BY 1";

  private SessionTestClient other;

  @BeforeEach
  void connectAnother() {
    makeT("PARTITIONED BY HASH (k)");
    other = elsewhere();
  }

  private Map<WorkerId, Long> replicas() {
    return cluster.catalog().call(new CatalogQuery.CountReplicasByWorker());
  }

  private boolean isLive(DataFile file) {
    return cluster
        .catalog()
        .call(new CatalogQuery.FindGarbage(file.holders().getFirst(), 0, List.of(file.id())))
        .dead()
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO lookup SELECT 1 / n FROM zero | CREATE OR REPLACE TABLE lookup AS SELECT 2 AS n | lookup
          UPDATE lookup SET n = 1 / (n - 1)         | UPDATE lookup SET n = 2                         | lookup
          CREATE TABLE made AS SELECT 1 / n FROM zero | CREATE TABLE made AS SELECT 2                 | made
          """)
  void aWriteThatFailedCausesNoConflict(String failing, String change, String table) {
    client.run("CREATE TABLE zero AS SELECT 0 AS n; CREATE TABLE lookup AS SELECT 1 AS n");
    client.run("BEGIN; INSERT INTO zero VALUES (0); SAVEPOINT s");
    assertThat(client.error(failing)).startsWith("22012");
    client.run("ROLLBACK TO s");
    other.run(change);
    assertThat(client.run("TABLE " + table)).isEqualTo("2");
    client.run("COMMIT");
    assertThat(other.run("SELECT count(*), (TABLE %s) FROM zero".formatted(table)))
        .isEqualTo("2|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO lookup VALUES (2)      | SELECT sum(n) FROM lookup | 3
          DELETE FROM lookup                 | SELECT count(*) FROM lookup | 0
          DROP TABLE lookup                  | SELECT count(*) FROM system.tables WHERE name = 'lookup' | 0
          ALTER TABLE lookup RENAME TO moved | TABLE moved | 1
          ALTER TABLE lookup RENAME n TO m   | SELECT m FROM lookup | 1
          COMMENT ON TABLE lookup IS 'kept'  | SELECT obj_description('lookup'::regclass) | kept
          """)
  void aWriteThatFailedUndoesNoEarlierChange(String earlier, String query, String answer) {
    client.run("CREATE TABLE zero AS SELECT 0 AS n; CREATE TABLE lookup AS SELECT 1 AS n");
    client.run("BEGIN; " + earlier + "; SAVEPOINT s");
    assertThat(client.error("CREATE OR REPLACE TABLE lookup AS SELECT 1 / n FROM zero"))
        .startsWith("22012");
    client.run("ROLLBACK TO s; COMMIT");
    assertThat(other.run(query)).isEqualTo(answer);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s; %s", "BEGIN; %s; %s; COMMIT"})
  void aLayoutThatIsDroppedAndAddedAgainIsAConflictUnlessRowsWereOnlyAppended(String form) {
    String add = "ALTER TABLE pairs ADD LAYOUT l PARTITIONED BY HASH (%s)";
    client.run("CREATE TABLE pairs AS SELECT 1 AS a, 2 AS b; " + add.formatted("a"));
    SessionTestClient appender = cluster.connect();
    appender.run("BEGIN; INSERT INTO pairs VALUES (4, 5)");
    client.run("BEGIN; UPDATE pairs SET b = 3");
    other.run(form.formatted("ALTER TABLE pairs DROP LAYOUT l", add.formatted("b")));
    assertThat(client.error("COMMIT")).startsWith("40001");
    appender.run("COMMIT");
    assertThat(other.run("SELECT layout FROM system.layouts WHERE name = 'l'")).contains("(b)");
  }

  @Test
  void writesArePrivateUntilTheyArePublishedTogether() {
    client.run(
        """
        BEGIN; INSERT INTO t VALUES (0, 0); CREATE SCHEMA s; CREATE TABLE s.u AS TABLE t;
        CREATE VIEW s.v AS TABLE s.u; ALTER TABLE s.u RENAME TO w""");
    client.copy("COPY s.w FROM STDIN (FORMAT csv)", "-1,0\n");

    assertThat(client.run("SELECT count(*) FROM s.v")).isEqualTo("1002");
    assertThat(client.run(TABLES)).isEqualTo("s.w\nt");
    assertThat(other.run(COUNT)).isEqualTo("1000");
    assertThat(other.run(TABLES)).isEqualTo("t");

    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    assertThat(other.run("SELECT (%s), count(*) FROM s.v".formatted(COUNT))).isEqualTo("1001|1002");
    assertThat(rowsInPlace("t")).isEqualTo("1000");
  }

  @Test
  void aRollbackUndoesEverything() {
    List<DataFile> files = cluster.manifest("t").files();
    client.run(
        """
        BEGIN; SET planner = naive; GRANT SELECT ON t TO PUBLIC; INSERT INTO t TABLE t;
        ALTER TABLE t RENAME TO u; DROP TABLE u; CREATE TABLE t AS SELECT 1;
        CREATE TEMP TABLE x AS SELECT 1; ROLLBACK""");

    assertThat(client.run(COUNT)).isEqualTo("1000");
    assertThat(client.run(TABLES)).isEqualTo("t");
    assertThat(client.run("SELECT count(*) FROM system.grants")).isEqualTo("0");
    assertThat(client.run("SHOW planner")).isEqualTo("aware");
    assertThat(files).allMatch(this::isLive);
    client.run("DROP TABLE t PURGE");
    assertThat(replicas()).isEmpty();
  }

  @Test
  void anErrorFailsTheTransaction() {
    client.run("BEGIN; INSERT INTO t VALUES (0, 0)");
    assertThat(client.error("SELECT 1 / 0")).startsWith("22012");

    assertThat(client.error(COUNT)).startsWith("25P02");
    assertThat(client.run("COMMIT")).isEqualTo("ROLLBACK");
    assertThat(client.run(COUNT)).isEqualTo("1000");
  }

  @Test
  void aSavepointRecoversFromAnErrorButUndoesNoWrite() {
    client.run("BEGIN; INSERT INTO t VALUES (0, 0); SAVEPOINT a");
    assertThat(client.error("INSERT INTO t SELECT k / v, v FROM t")).startsWith("22012");
    client.run("ROLLBACK TO a; RELEASE a; COMMIT");
    assertThat(other.run(COUNT)).isEqualTo("1001");

    client.run("BEGIN; SAVEPOINT a; INSERT INTO t VALUES (0, 0)");
    assertThat(client.error("ROLLBACK TO SAVEPOINT a")).startsWith("0A000");
    assertThat(client.error("COMMIT")).startsWith("0A000 the whole transaction was rolled back");
    assertThat(client.run(COUNT)).isEqualTo("1001");
  }

  @Test
  void aLocalSettingEndsWithTheTransaction() {
    client.run("BEGIN; SET broadcast = off; SET LOCAL planner = naive");
    assertThat(client.run("SHOW planner")).isEqualTo("naive");

    assertThat(client.run("COMMIT; SHOW planner")).isEqualTo("aware");
    assertThat(client.run("SHOW broadcast")).isEqualTo("off");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          DROP TABLE t; CREATE TABLE t AS SELECT 1 / 0                               | 1000
          INSERT INTO t VALUES (0, 0); COMMIT; INSERT INTO t TABLE t; SELECT 1 / 0   | 1001
          SET job_key = 'k'; INSERT INTO t VALUES (0, 0); SELECT 1 / 0               | 1000
          CREATE TABLE u (k INTEGER); DELETE FROM t; SET job_key = 'k'; SELECT 1 / 0 | 1000
          """)
  void theStatementsOfOneMessageAreOneTransaction(String message, String rowsAfterwards) {
    assertThatThrownBy(() -> client.message(message)).hasMessageContaining("division by zero");

    assertThat(client.session().inTransaction()).isFalse();
    assertThat(client.run(COUNT)).isEqualTo(rowsAfterwards);
  }

  @Test
  void aMessageThatOnlyWritesIsRunAgainAfterALostRace() {
    cluster
        .first()
        .before(
            JobCatalogCommand.RunSchemaCommand.class,
            () -> other.run("INSERT INTO t VALUES (0, 0), (-1, 1)"));

    assertThat(client.message("INSERT INTO t VALUES (-2, 1); DELETE FROM t WHERE v = 0"))
        .isEqualTo("DELETE 101");
    assertThat(other.run(COUNT)).isEqualTo("902");
  }

  @Test
  void appendsConflictNeitherWithAppendsNorWithCompaction() {
    client.run("BEGIN; INSERT INTO t VALUES (1, 0); INSERT INTO t VALUES (2, 0)");
    other.run("BEGIN; INSERT INTO t VALUES (3, 0); COMMIT");
    assertThat(client.run(COUNT)).isEqualTo("1003");
    client.run("ALTER TABLE t RENAME TO u");
    other.run("INSERT INTO t VALUES (4, 0)");
    other.run("ALTER TABLE t COMPACT");
    other.run("ALTER TABLE t ADD LAYOUT by_v PARTITIONED BY HASH (v)");

    client.run("COMMIT");

    assertThat(rowsInPlace("u")).isEqualTo("1004");
    assertThat(other.run("SELECT rows_behind FROM system.layouts")).isEqualTo("2");
    assertThat(other.run("SELECT count(*) FROM u WHERE v = 0 GROUP BY v")).isEqualTo("104");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE OR REPLACE TABLE t AS TABLE t | INSERT INTO t VALUES (0, 0)
          DELETE FROM t WHERE k = 1            | UPDATE t SET v = 0 WHERE k = 1
          INSERT INTO t VALUES (0, 0)          | CREATE OR REPLACE TABLE t AS TABLE t
          INSERT INTO t VALUES (0, 0)          | DROP TABLE t
          INSERT INTO t VALUES (0, 0)          | ALTER TABLE t RENAME TO u
          ALTER TABLE t RENAME TO u            | GRANT SELECT ON t TO PUBLIC
          ALTER TABLE t SET UNPARTITIONED      | ALTER TABLE t ADD LAYOUT l PARTITIONED BY HASH (v)
          CREATE TABLE u (k INTEGER)           | CREATE VIEW u AS SELECT 1
          DROP TABLE t                         | CREATE VIEW v AS TABLE t
          CREATE VIEW v AS TABLE t             | DROP TABLE t
          CREATE TABLE s.u (k INTEGER)         | DROP SCHEMA s
          DROP SCHEMA s                        | CREATE TABLE s.u (k INTEGER)
          """)
  void aConflictingChangePublishesNothing(String own, String theirs) {
    client.run("CREATE SCHEMA s");
    client.run("BEGIN; CREATE TABLE witness (k INTEGER); " + own);
    other.run(theirs);

    assertThat(client.error("COMMIT")).startsWith("40001");

    assertThat(client.session().inTransaction()).isFalse();
    assertThat(client.error("TABLE witness")).startsWith("42P01");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE t AS TABLE old                              | COMMIT
          CREATE TABLE t AS TABLE old                              | SELECT count(*) FROM old; DROP TABLE old; COMMIT
          CREATE TABLE u AS TABLE old; ALTER TABLE u RENAME TO t   | COMMIT
          CREATE TABLE archive AS TABLE old                        | DELETE FROM old; COMMIT
          CREATE TABLE archive AS TABLE old                        | SELECT count(*) FROM old; DROP TABLE old; COMMIT
          """)
  void rowsThatAreAddedAfterARenameAreNotSwallowed(String before, String after) {
    client.run("BEGIN; ALTER TABLE t RENAME TO old; " + before);
    other.run("INSERT INTO t VALUES (0, 0)");
    assertThat(client.error(after)).startsWith("40001");
    assertThat(other.run(COUNT)).isEqualTo("1001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT to_regclass('u')", "SELECT * FROM information_schema.columns", TABLES})
  void aLostTransactionIsNotAnsweredFromWhatIsPublished(String query) {
    client.run("BEGIN; CREATE TABLE u AS SELECT 1");
    cluster.declareDead(cluster.first());
    assertThat(client.error(query)).startsWith("40001");
  }

  @Test
  void theStepsBeforeASyncAreOneTransaction() {
    ClientSession session = client.session();
    session.beginMessage();
    session.beginStep(session.parse("DELETE FROM t").getFirst(), () -> false, List::of);
    client.run("DELETE FROM t");
    assertThat(other.run(COUNT)).isEqualTo("1000");
    session.endMessage();
    assertThat(other.run(COUNT)).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bob | DROP USER nobody                                  | 42704
          bob | DROP USER bob                                     | 55006
          bob | DROP USER ann                                     | 2BP01
          bob | ALTER TABLE t OWNER TO eve; DROP USER eve         | 2BP01
          ann | DROP USER eve                                     | 42501
          """)
  void aDropUserThatFailsPublishesNothingOfItsMessage(String user, String drop, String state) {
    cluster.first().connect("bob").run("CREATE USER eve");
    assertThat(
            SessionTestClient.errorOf(
                cluster.first().connect(user).startMessage("DELETE FROM t; " + drop)))
        .startsWith(state);
    assertThat(other.run(COUNT)).isEqualTo("1000");
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1 / 0, 22012",
    "CREATE USER eve; SELECT 1 / 0, 22012",
    "GRANT SELECT ON t TO eve, 42704",
    "CREATE SCHEMA s AUTHORIZATION eve, 42704"
  })
  void aMessageThatFailsAfterADropUserPublishesNothing(String rest, String state) {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.message("CREATE USER eve; CREATE TABLE u (k INTEGER); ALTER TABLE u OWNER TO eve");
    assertThat(
            SessionTestClient.errorOf(
                admin.startMessage("DELETE FROM t; DROP TABLE u; DROP USER eve; " + rest)))
        .startsWith(state);
    assertThat(other.run(COUNT)).isEqualTo("1000");
    assertThat(admin.error("DROP USER eve")).startsWith("2BP01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "lose the coordinator", "conflict"})
  void aWriteThatIsRolledBackIsNoLongerDone(String end) {
    client.run("BEGIN; INSERT INTO t VALUES (0, 0); COMMIT");
    String first = client.lastJob("id");
    client.run(
        "BEGIN; DELETE FROM t; SELECT 1; GRANT SELECT ON t TO PUBLIC; COMMENT ON TABLE t IS ''");
    switch (end) {
      case "ROLLBACK" -> client.run(end);
      case "conflict" -> {
        other.run("TRUNCATE t");
        assertThat(client.error("COMMIT")).startsWith("40001");
      }
      default -> cluster.declareDead(cluster.first());
    }
    String verbs =
        "SELECT left(sql_text, 6) FROM system.jobs WHERE id BETWEEN %1$s - 1 AND %1$s + 4 AND state = '%2$s' ORDER BY id";
    assertThat(other.run(verbs.formatted(first, "done")).lines())
        .containsExactly("INSERT", "COMMIT", "SELECT");
    assertThat(other.run(verbs.formatted(first, "cancelled")).lines())
        .containsExactly("DELETE", "GRANT ", "COMMEN");
    assertThat(other.run("SELECT error FROM system.jobs WHERE id = 1 + " + first))
        .contains("rolled back");
  }

  @Test
  void aMessageCanReplaceAUser() {
    SessionTestClient admin = cluster.first().connect("bob");
    String replace = "DELETE FROM t; DROP USER eve; DROP USER IF EXISTS eve; CREATE USER eve; ";
    String grants = "SELECT count(*) FROM system.grants WHERE grantee = 'eve'";
    admin.run("CREATE USER eve");
    admin.message(replace + "GRANT SELECT ON t TO eve");
    assertThat(admin.run(grants)).isEqualTo("1");
    admin.message(replace);
    assertThat(admin.run(grants)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON t TO eve; SELECT 1 / 0",
        "GRANT SELECT ON ALL TABLES TO eve; SELECT 1 / 0",
        "ALTER USER eve SUPERUSER; SELECT 1 / 0",
        "ALTER TABLE t OWNER TO eve; CREATE SCHEMA AUTHORIZATION eve; SELECT 1 / 0",
        "GRANT SELECT ON missing TO eve",
        "GRANT SELECT ON ALL TABLES TO eve, nobody",
        "GRANT SELECT ON LOCATION missing TO eve"
      })
  void aMessageThatFailsAfterItHasNamedAReplacedUserPublishesNothing(String rest) {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve; GRANT INSERT ON t TO eve");
    assertThat(
            SessionTestClient.errorOf(
                admin.startMessage("DELETE FROM t; DROP USER eve; CREATE USER eve; " + rest)))
        .matches("(22012|42P01|42704) .*")
        .doesNotContain("published");
    assertThat(other.run(COUNT)).isEqualTo("1000");
    assertThat(grantsOfEve(admin)).isEqualTo("t|INSERT");
  }

  @Test
  void aReplacedUserHasOnlyWhatTheMessageHasGrantedSince() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE TABLE u (k INTEGER); CREATE TABLE v (k INTEGER); CREATE USER eve");
    admin.run("GRANT INSERT, SELECT ON t, u, v TO eve");
    SessionTestClient old = cluster.first().connect("eve");
    admin.message(
        "DELETE FROM t; DROP USER eve; CREATE USER eve; GRANT SELECT ON t TO eve; TRUNCATE u; ALTER TABLE t RENAME TO w; BEGIN");
    assertThat(old.run(COUNT)).isEqualTo("1000");
    admin.message("COMMIT");
    assertThat(grantsOfEve(admin)).isEqualTo("w|SELECT");
    assertThat(old.error("TABLE w")).startsWith("28000");
  }

  @Test
  void aUserIsNotReplacedAfterBecomingAnOwnerMeanwhile() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve");
    admin.message("DELETE FROM t; DROP USER eve; CREATE USER eve; GRANT SELECT ON t TO eve; BEGIN");
    cluster.first().connect("bob").run("CREATE SCHEMA AUTHORIZATION eve");
    assertThat(admin.error("COMMIT")).startsWith("2BP01");
    assertThat(other.run(COUNT)).isEqualTo("1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON t TO eve; BEGIN | INSERT INTO hers VALUES (2); COMMIT",
        "GRANT SELECT ON t TO eve; BEGIN | ALTER TABLE hers RENAME TO other; COMMIT",
        "BEGIN | INSERT INTO hers VALUES (2); GRANT SELECT ON t TO eve; COMMIT"
      })
  void aNewUserDoesNotInheritWhatTheReplacedOneHasCreatedMeanwhile(String beforeAndAfter) {
    List<String> steps = Splitter.on('|').splitToList(beforeAndAfter);
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve");
    SessionTestClient old = cluster.first().connect("eve");
    admin.message("DELETE FROM t; DROP USER eve; CREATE USER eve; " + steps.getFirst());
    old.run("CREATE TABLE hers AS SELECT 1 AS k");
    assertThat(admin.error(steps.getLast())).matches("(40001|2BP01) .*");
    assertThat(old.run("TABLE hers")).isEqualTo("1");
  }

  @Test
  void aTransactionDoesNotConflictWithItsOwnDropUser() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve; GRANT SELECT ON t TO eve");
    admin.run("BEGIN; REVOKE ALL ON t FROM eve; DELETE FROM t; DROP USER eve; COMMIT");
    assertThat(other.run(COUNT)).isEqualTo("0");
  }

  private static String grantsOfEve(SessionTestClient admin) {
    return admin.run("SELECT table_name, privilege FROM system.grants WHERE grantee = 'eve'");
  }

  @Test
  void aMessageCanDropAUserAfterWhatThatUserOwns() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.message("CREATE USER eve; CREATE TABLE u (k INTEGER); ALTER TABLE u OWNER TO eve");
    assertThat(admin.message("DROP TABLE u; DROP USER eve")).isEqualTo("DROP ROLE");
    assertThatThrownBy(() -> admin.message("DELETE FROM t; CREATE USER eve; SELECT 1 / 0"))
        .hasMessageContaining("CREATE ROLE was published");
    assertThat(other.run(COUNT)).isEqualTo("1000");
  }

  @Test
  void aTransactionIsNotContinuedAfterItsCoordinatorWasDeclaredDead() {
    InMemoryTestCluster.eventually(
        () -> cluster.manifest("t").files().stream().allMatch(file -> file.holders().size() == 3));
    Map<WorkerId, Long> before = replicas();
    client.run("BEGIN; CREATE TABLE u AS SELECT 1; SAVEPOINT a");
    cluster.declareDead(cluster.first());
    assertThat(replicas()).isEqualTo(before);

    assertThat(client.error("INSERT INTO t VALUES (0, 0)")).startsWith("40001");
    assertThat(client.error("ROLLBACK TO a; COMMIT")).startsWith("40001");
    assertThat(other.run(TABLES)).isEqualTo("t");
    assertThat(other.run(COUNT)).isEqualTo("1000");
  }

  @Test
  void aClientThatLeavesRollsBack() {
    other.run("DROP TABLE t PURGE");
    client.run("BEGIN; CREATE TABLE u AS SELECT 1");
    assertThat(replicas()).isNotEmpty();

    client.session().close();

    assertThat(replicas()).isEmpty();
  }

  @Test
  void aCommitNeedsTwoLiveMachinesForEveryNewFile() {
    client.run("BEGIN; CREATE TABLE u AS SELECT 1");
    cluster.engine().workers().stream().skip(1).forEach(cluster::killAndDeclareDead);

    assertThat(client.error("COMMIT")).contains("53000", "two live machines");
    assertThat(other.run(TABLES)).isEqualTo("t");
  }

  @Test
  void aCommitCountsNoHolderThatHasDiedUnnoticed() {
    client.run("BEGIN; CREATE TABLE u AS SELECT 1");
    cluster.engine().workers().stream().skip(1).forEach(cluster.engine()::kill);

    assertThat(client.error("COMMIT")).contains("53000", "two live machines");
    assertThat(other.run(TABLES)).isEqualTo("t");
  }

  @Test
  void aCommitWhoseReplyIsLostIsReportedOnce() {
    client.run("BEGIN; INSERT INTO t VALUES (0, 0)");
    AtomicBoolean lost = new AtomicBoolean();
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof JobCatalogCommand.RunSchemaCommand && !lost.getAndSet(true)) {
            throw new StowageException(SqlState.STATEMENT_COMPLETION_UNKNOWN, "lost");
          }
          return reply;
        };

    assertThat(client.run("COMMIT")).isEqualTo("COMMIT");
    assertThat(other.run(COUNT)).isEqualTo("1001");
  }

  @Test
  void aTransactionWithOneWriteAndThatWriteAloneAreOneJob() {
    String job = "SET job_key = '%s'; INSERT INTO t VALUES (0, 0)";
    client.run("BEGIN; " + job.formatted("a") + "; COMMIT");
    other.run(job.formatted("a"));
    client.run(job.formatted("b"));
    other.run("BEGIN; " + job.formatted("b") + "; COMMIT");
    assertThat(other.run(COUNT)).isEqualTo("1002");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET job_key = 'k'; BEGIN; CREATE TABLE u AS SELECT 1; INSERT INTO t VALUES (0, 0)",
        "BEGIN; INSERT INTO t VALUES (0, 0); SET job_key = 'k'; CREATE TABLE u AS SELECT 1",
        "BEGIN; SET job_key = 'k'; INSERT INTO t VALUES (0, 0)",
        "BEGIN; SET job_key = 'k'; SELECT 1; CREATE TABLE u AS SELECT 1; INSERT INTO t VALUES (0, 0)",
        "BEGIN; INSERT INTO t VALUES (0, 0); SET job_key = 'k'; SELECT count(*) FROM t",
        "BEGIN; INSERT INTO t VALUES (0, 0); SET job_key = 'k'"
      })
  void aKeyAnywhereInItsFirstMessageNamesTheWholeTransaction(String transaction) {
    client.message(transaction);
    client.message("ROLLBACK");
    assertThat(other.run(COUNT)).isEqualTo("1000");

    client.message(transaction);
    client.message("COMMIT");
    assertThat(other.message(transaction + "; COMMIT")).isEqualTo("COMMIT");

    assertThat(other.run(COUNT)).isEqualTo("1001");
    other.message(transaction.replace("(0, 0)", "(1, 1)"));
    assertThat(other.error("COMMIT")).startsWith("22023");
  }

  @Test
  void aKeyWhoseTransactionHasFailedIsNotCommittedByAnEarlierSending() {
    String start = "SET job_key = 'k'; BEGIN; INSERT INTO t VALUES (0, 0)";
    client.run(start);
    assertThat(other.error(start + "; INSERT INTO t SELECT k / v, v FROM t")).startsWith("22012");

    assertThat(client.error("COMMIT")).startsWith("22012");
    assertThat(client.run(COUNT)).isEqualTo("1000");
  }

  @Test
  void aLostConnectionLeavesTheKeyOfItsTransactionFree() {
    String transaction = "SET job_key = 'k'; BEGIN; INSERT INTO t VALUES (0, 0); COMMIT";
    cluster.first().before(JobCatalogCommand.Commit.class, client.session()::close);
    assertThat(client.error(transaction)).doesNotStartWith("no error");
    SessionTestClient late = elsewhere();
    late.run(transaction.replace("; COMMIT", ""));
    late.session().close();
    assertThat(late.error("COMMIT")).startsWith("57014");

    assertThat(other.run(transaction)).isEqualTo("COMMIT");
    assertThat(other.run(COUNT)).isEqualTo("1001");
  }

  @Test
  void aMessageCanReplaceAUserWithThatUsersSchema() {
    SessionTestClient admin = cluster.first().connect("bob");
    String create = "CREATE USER eve; CREATE SCHEMA AUTHORIZATION eve";
    admin.run(create);
    assertThat(admin.message("DROP SCHEMA eve CASCADE; DROP USER eve; " + create))
        .isEqualTo("CREATE SCHEMA");
    assertThat(admin.error("DROP USER eve")).startsWith("2BP01");
  }

  @Test
  void rollbackToDoesNotPretendToUndoAUserWhoWaitsForTheCommit() {
    SessionTestClient admin = cluster.first().connect("bob");
    admin.run("CREATE USER eve");
    admin.message("DELETE FROM t; DROP USER eve; BEGIN; SAVEPOINT p; CREATE USER eve");
    assertThat(admin.error("ROLLBACK TO p")).startsWith("0A000");
  }

  @Test
  void aSnapshotKeepsWhichWritesAreRolledBackAndWhichStillMayBe() throws IOException {
    client.run("BEGIN; DELETE FROM t; ROLLBACK");
    long rolledBack = Long.parseLong(client.lastJob("id"));
    client.run("BEGIN; DELETE FROM t");
    long open = Long.parseLong(client.lastJob("id"));
    var snapshot = new ByteArrayOutputStream();
    cluster.catalogImage().writeTo(snapshot);

    var member =
        new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
    LongFunction<JobState> stateOf =
        id -> member.read(new CatalogQuery.ReadJob(id)).orElseThrow().state();
    assertThat(stateOf.apply(rolledBack)).isEqualTo(JobState.CANCELLED);
    assertThat(stateOf.apply(open)).isEqualTo(JobState.DONE);
    var _ =
        member.apply(
            new MembershipCatalogCommand.DeclareCoordinatorDead(cluster.first().view.self()),
            CatalogTime.exactly(System.currentTimeMillis()));
    assertThat(stateOf.apply(open)).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void changesOfRowsAndColumnsAreRolledBackOrPublishedTogether() {
    String changes =
        """
        BEGIN; DELETE FROM t WHERE v = 0; UPDATE t SET v = 0 WHERE k <= 5; ALTER TABLE t RENAME v TO w;
        MERGE INTO t USING (VALUES (2000)) s(k) ON s.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, 0);
        SELECT count(*), count(*) FILTER (WHERE w = 0) FROM t""";
    assertThat(client.run(changes)).isEqualTo("901|6");
    client.run("TRUNCATE t; ROLLBACK");
    assertThat(other.run("SELECT count(*), sum(v) FROM t")).isEqualTo("1000|4500");

    client.run(changes);
    other.run("ALTER TABLE t COMPACT");
    client.run("COMMIT");

    assertThat(other.run("SELECT count(*), sum(w) FROM t")).isEqualTo("901|4485");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "SAVEPOINT p"})
  void aReadOnlyTransactionThatHasBegunItsWorkStaysReadOnly(String work) {
    assertThat(client.error("BEGIN READ ONLY; " + work + "; SET TRANSACTION READ WRITE"))
        .startsWith("25001");
    assertThat(client.error("ROLLBACK; BEGIN READ ONLY; " + work + "; BEGIN READ WRITE"))
        .startsWith("25001");
    client.run("ROLLBACK; BEGIN READ ONLY; SET TRANSACTION READ WRITE; DELETE FROM t; COMMIT");
  }

  @Test
  void aQueryCannotMakeItsTransactionWritable() {
    client.run("BEGIN READ ONLY; SELECT set_config('default_transaction_read_only', 'off', false)");
    assertThat(client.error("SELECT set_config('transaction_read_only', 'off', true)"))
        .startsWith("25001");
  }
}
