package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.iceberg.IcebergTestCatalog;
import io.stowage.model.error.StowageException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to Iceberg under faults, and the rights that reading and writing take. */
class IcebergWriteTest extends IcebergClusterTestBase {
  private static final String CREATE =
      "CREATE TABLE lake.db.t PARTITIONED BY BUCKET (k) PARTITIONS 4 AS SELECT i AS k FROM generate_series(1, 100) g(i)";
  private static final String APPEND =
      "INSERT INTO lake.db.t SELECT i FROM generate_series(1, 50) g(i)";
  private static final Schema DATES =
      new Schema(Types.NestedField.optional(1, "k", Types.DateType.get()));
  private static final String COUNT = "SELECT count(*) FROM lake.db.t";

  private void onNextCommit(IcebergTestCatalog.CommitInterceptor once) {
    lake.interceptor =
        commit -> {
          lake.interceptor = IcebergTestCatalog.CommitInterceptor.NONE;
          once.around(commit);
        };
  }

  private void assertTableHas(int rows, int snapshots) throws IOException {
    assertThat(client.run(COUNT)).isEqualTo(Integer.toString(rows));
    assertThat(lake.table("db.t").snapshots()).hasSize(snapshots);
    try (Stream<Path> files = Files.list(warehouse.resolve("db/t/data"))) {
      assertThat(files).as("no data file is left over").hasSameSizeAs(lake.files("db.t"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitWhoseAnswerIsLostHappensOnce(boolean wasApplied) throws IOException {
    for (String statement : List.of(CREATE, APPEND)) {
      onNextCommit(
          commit -> {
            if (wasApplied) {
              commit.run();
            }
            throw new IllegalStateException("the answer is lost");
          });
      client.run(statement);
    }
    assertTableHas(150, 2);
  }

  @Test
  void laterWritesAreNotRoundedToAScaleThatNobodyWroteAndCharsStayChars() {
    client.run(
        "CREATE TABLE lake.db.t AS SELECT 0.0 AS d, 0.0::numeric(3,1) AS e, 'A'::char(3) AS c");
    client.run("INSERT INTO lake.db.t VALUES (0.25, 0.25, 'A ')");
    assertThat(
            client.run(
                "SELECT min(d)::text, max(d)::text, max(e), max(octet_length(c)), count(*) FROM lake.db.t WHERE c = 'A'"))
        .isEqualTo("0.0|0.25|0.3|3|2");
    assertThat(client.error("INSERT INTO lake.db.t VALUES (1e-21)")).startsWith("22003");
  }

  @Test
  void timesAndDocumentsAreKeptAndWhatIcebergLacksIsRefused() {
    client.run(
        "CREATE TABLE lake.db.t AS SELECT TIME '23:59:59.5' AS t, '[1,2]'::jsonb AS j, '2020-01-01'::timestamp(0) AS s");
    client.run("INSERT INTO lake.db.t VALUES ('00:00', '[1.0,  2]', '2020-01-01 00:00:00.6')");

    assertThat(lake.table("db.t").schema().findType("t")).hasToString("time");
    assertThat(client.run("SELECT max(t), max(s), count(DISTINCT j) FROM lake.db.t"))
        .isEqualTo("23:59:59.5|2020-01-01 00:00:01|1");
    assertThat(client.error("INSERT INTO lake.db.t (t) VALUES ('24:00')")).startsWith("22008");
    assertThat(client.error("CREATE TABLE lake.db.u AS SELECT INTERVAL '1 day' AS i"))
        .startsWith("0A000");
  }

  @Test
  void aComputedColumnKeepsAllItsDigitsOrIsRefused() {
    String query =
        "SELECT i, i * 1.25 AS d, 1.0 / (i * i * i) AS q FROM generate_series(1, 100) g(i)";
    client.run("CREATE TABLE lake.db.t PARTITIONED BY BUCKET (i) PARTITIONS 4 AS " + query);

    assertThat(lake.table("db.t").schema().findType("q")).hasToString("decimal(38, 24)");
    assertThat(client.run("SELECT count(*) FROM lake.db.t NATURAL JOIN (%s) q".formatted(query)))
        .isEqualTo("100");
    assertThat(client.run("SELECT d FROM lake.db.t WHERE d = 2.5")).isEqualTo("2.50");
    client.run("INSERT INTO lake.db.t (d) SELECT 1 / 3.0");
    assertThat(client.error("INSERT INTO lake.db.t (d) SELECT 1 / 30000.0")).startsWith("22003");
    assertThat(client.error("CREATE TABLE lake.db.u AS SELECT 1e30 + 1e-30 AS x"))
        .startsWith("22003")
        .contains("CAST(\"x\" AS numeric(38,1))");
  }

  @Test
  void aColumnMayHaveTheUsualNameOfTheBuckets() {
    client.run(
        "CREATE TABLE lake.db.t PARTITIONED BY BUCKET (k) PARTITIONS 2 AS SELECT 1 AS k, 2 AS k_bucket");
    assertThat(client.run("SELECT * FROM lake.db.t")).isEqualTo("1|2");
  }

  @Test
  void aSnapshotCannotWrite() throws IOException {
    client.run(CREATE);
    assertThat(client.error("BEGIN ISOLATION LEVEL REPEATABLE READ; " + APPEND))
        .startsWith("0A000");
    client.run("ROLLBACK");
    assertTableHas(100, 1);
  }

  @Test
  void concurrentAppendsAllArrive() throws IOException {
    client.run(CREATE);
    Stream.generate(() -> cluster.connect().start(APPEND))
        .limit(6)
        .toList()
        .forEach(CompletableFuture::join);
    assertTableHas(400, 7);
  }

  @Test
  void aJobUnderAKeyRunsOnceAndTheKeyServesAgainAfterADay() throws IOException {
    client.run(CREATE);
    for (int sending = 0; sending < 2; sending++) {
      assertThat(client.run("SET job_key = 'nightly'; " + APPEND)).isEqualTo("INSERT 0 50");
    }
    assertTableHas(150, 2);
    cluster.advanceClock(Duration.ofHours(50));
    client.run("SELECT 1; SET job_key = 'nightly'; " + APPEND);
    assertTableHas(200, 3);
  }

  /** The first coordinator is paused just before or just after its commit, and declared dead. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatIsTakenOverWritesItsRowsOnce(boolean hasCommitted) throws IOException {
    for (String statement : List.of(CREATE, APPEND)) {
      InMemoryTestCluster.TestCoordinator first =
          cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
      InMemoryTestCluster.PausePoint frozen = new InMemoryTestCluster.PausePoint();
      if (hasCommitted) {
        first.before(JobCatalogCommand.Finish.class, frozen::stay);
      } else {
        onNextCommit(
            commit -> {
              frozen.stay();
              commit.run();
            });
      }
      CompletableFuture<String> reply = first.connect("ann").start(statement);
      frozen.awaitArrival();
      cluster.declareDead(first);
      cluster.first().tick();
      InMemoryTestCluster.eventually(() -> client.lastJob("state, coordinator").equals("done|c0"));
      frozen.close();
      assertThat(reply.join()).isIn("SELECT 100", "INSERT 0 50");
    }
    assertTableHas(150, 2);
  }

  @Test
  void aCommitThatStaysInDoubtIsReportedSoAndResolvedUnderItsKey() throws IOException {
    client.run(CREATE);
    onNextCommit(
        commit -> {
          commit.run();
          lake.down = true;
          throw new IllegalStateException("the answer is lost");
        });
    assertThat(client.error("SET job_key = 'k'; " + APPEND)).startsWith("40003");
    lake.down = false;
    assertThat(client.run("SET job_key = 'k'; " + APPEND)).isEqualTo("INSERT 0 50");
    assertTableHas(150, 2);
  }

  @Test
  void aClientsCancellationDuringTheCommitComesTooLate() throws IOException {
    onNextCommit(
        commit -> {
          client.session().cancel();
          commit.run();
        });
    assertThat(client.run(CREATE)).isEqualTo("SELECT 100");
    assertTableHas(100, 1);
  }

  @Test
  void aJobCannotBeCancelledInTheCatalogDuringItsCommit() throws IOException {
    AtomicReference<String> answer = new AtomicReference<>();
    onNextCommit(
        commit -> {
          answer.set(
              admin.error(
                  "CANCEL JOB " + admin.run("SELECT id FROM system.jobs WHERE state = 'running'")));
          commit.run();
        });
    assertThat(client.run(CREATE)).isEqualTo("SELECT 100");
    assertThat(answer.get()).startsWith("55000");
    assertTableHas(100, 1);
  }

  /** The job has no key, and its client may cancel it. Yet it has no outcome until one is known. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobWhoseCommitIsInDoubtEndsWhenTheCatalogIsBack(boolean isCancelled) throws IOException {
    client.run(CREATE);
    onNextCommit(
        commit -> {
          commit.run();
          lake.down = true;
          if (isCancelled) {
            client.session().cancel();
          }
          throw new IllegalStateException("the answer is lost");
        });
    assertThat(client.error(APPEND)).startsWith("40003");
    assertThat(client.lastJob("state")).isEqualTo("running");
    lake.down = false;
    InMemoryTestCluster.eventually(() -> client.lastJob("state").equals("done"));
    assertTableHas(150, 2);
  }

  @Test
  void aRollbackDoesNotPretendToUndoACommit() {
    client.run("BEGIN");
    client.run("CREATE TABLE staged AS SELECT 1 AS k");
    client.run("CREATE TABLE lake.db.t AS SELECT * FROM staged");
    assertThat(client.error("ROLLBACK")).contains("lake.db.t");
    assertThat(client.run(COUNT)).isEqualTo("1");
  }

  @Test
  void aKeyedTransactionThatIsSentAgainAppendsOnce() throws IOException {
    client.run(CREATE);
    for (int sending = 0; sending < 2; sending++) {
      client.run(
          "SET job_key = 'whole'; BEGIN; CREATE TABLE own (k INTEGER); " + APPEND + "; COMMIT");
    }
    assertTableHas(150, 2);
  }

  @Test
  void aStoredTableIsMergedFromAnIcebergTable() {
    client.run(CREATE);
    client.run(
        "CREATE TABLE own PARTITIONED BY BUCKET (k) PARTITIONS 4 AS SELECT k, 0 AS v FROM lake.db.t WHERE k <= 60");
    assertThat(
            client.run(
                "MERGE INTO own USING lake.db.t ON own.k = t.k WHEN MATCHED THEN UPDATE SET v = 1 WHEN NOT MATCHED THEN INSERT VALUES (t.k, 2)"))
        .isEqualTo("MERGE 100");
    assertThat(client.run("SELECT count(*), sum(v) FROM own")).isEqualTo("100|140");
    assertThat(client.error("DELETE FROM lake.db.t")).startsWith("0A000");
    assertThat(client.error("DROP TABLE lake.db.t")).startsWith("0A000");
    // The mending of a night relies on there being no way to remove rows.
    for (String removal :
        List.of(
            "TRUNCATE lake.db.t",
            "UPDATE lake.db.t SET k = 0",
            "CREATE OR REPLACE TABLE lake.db.t AS TABLE own",
            "CREATE OR REPLACE TABLE lake.db.t CLONE own",
            "ALTER TABLE lake.db.t DROP SUBPARTITION (1)",
            "MERGE INTO lake.db.t USING own ON own.k = t.k WHEN MATCHED THEN DELETE",
            "INSERT INTO lake.db.t (k) VALUES (1) ON CONFLICT (k) DO UPDATE SET k = 0")) {
      assertThat(client.error(removal)).as(removal).startsWith("0A000");
    }
  }

  @Test
  void aColumnsDefaultsApplyToOlderFilesAndToNewRows() {
    client.run(CREATE);
    lake.table("db.t").updateProperties().set("format-version", "3").commit();
    lake.table("db.t")
        .updateSchema()
        .addColumn("v", Types.IntegerType.get(), Expressions.lit(7))
        .commit();
    lake.table("db.t").updateSchema().updateColumnDefault("v", Expressions.lit(8)).commit();
    client.run(APPEND);
    client.run("INSERT INTO lake.db.t VALUES (1, NULL)");
    assertThat(client.run("SELECT v, count(*) FROM lake.db.t GROUP BY v ORDER BY v"))
        .isEqualTo("7|100\n8|50\nNULL|1");
    assertThat(client.run(COUNT + " WHERE v = 7")).isEqualTo("100");
  }

  @Test
  void aFailedJobPublishesNothing() throws IOException {
    assertThat(
            client.error(
                "CREATE TABLE lake.db.t AS SELECT 1 / (i - 70000) AS k FROM generate_series(1, 200000) g(i)"))
        .startsWith("22012");
    assertThat(client.error(COUNT)).startsWith("42P01");
    client.run(CREATE);
    assertThat(client.error(CREATE)).startsWith("42P07");
    client.run(CREATE.replace("TABLE", "TABLE IF NOT EXISTS"));
    assertThat(client.run(APPEND + " WHERE i < 0")).isEqualTo("INSERT 0 0");
    assertTableHas(100, 1);
  }

  @Test
  void ofTwoJobsThatCreateATableOneFails() throws IOException {
    onNextCommit(
        commit -> {
          cluster.connect().run(CREATE.replace("100", "7"));
          commit.run();
        });
    assertThat(client.error(CREATE)).startsWith("42P07");
    assertTableHas(7, 1);
  }

  @Test
  void readingAndWritingEachNeedTheirGrant() {
    client.run(CREATE);
    admin.run("REVOKE INSERT ON LOCATION lake FROM ann");
    assertThat(client.error(APPEND)).startsWith("42501");
    assertThat(client.error("CREATE TABLE lake.db.u AS SELECT 1 AS k")).startsWith("42501");
    assertThat(client.run(COUNT)).isEqualTo("100");
    admin.run("REVOKE SELECT ON LOCATION lake FROM ann; GRANT INSERT ON LOCATION lake TO ann");
    client.run(APPEND);
    assertThat(client.error(COUNT)).startsWith("42501");
    assertThat(client.error("EXPLAIN " + COUNT)).startsWith("42501");
  }

  @Test
  void metadataCannotLeadOutOfTheLocation(@TempDir Path elsewhere) {
    client.run(CREATE + "; CREATE TABLE lake.db.u AS SELECT 1::bigint AS k");
    lake.borrowFiles("db.u", "db.t", file -> file.withPath(elsewhere + "/private.parquet"));
    assertThat(client.error("SELECT * FROM lake.db.u")).startsWith("42501");
    lake.table("db.t").updateProperties().set("write.data.path", elsewhere.toString()).commit();
    assertThat(client.error(APPEND)).startsWith("42501");
    assertThat(elsewhere).isEmptyDirectory();
  }

  @Test
  void credentialsAreNeverShown() {
    client.run(CREATE);
    admin.run(
        """
        CREATE LOCATION locked '%1$s' WITH (catalog 'rest', catalog_uri '%2$s', catalog_token 'wrong-secret');
        CREATE LOCATION gone '%1$s' WITH (catalog 'jdbc', catalog_uri 'jdbc:unknown://h/d?password=uri-secret', catalog_password 'own-secret')"""
            .formatted(warehouse, lake.restUri()));
    for (String location : List.of("locked", "gone")) {
      assertThat(admin.error("SELECT * FROM %s.db.t".formatted(location)))
          .startsWith("58030")
          .doesNotContain("secret");
    }
    assertThat(
            admin.run("EXPLAIN " + COUNT)
                + admin.run("SELECT * FROM system.jobs")
                + admin.run("SELECT * FROM system.locations"))
        .doesNotContain("secret");
  }

  @Test
  void noTableIsCreatedWithAColumnThatCannotBeWritten() {
    assertThat(client.error("CREATE TABLE lake.db.t AS SELECT 1 AS k, md5('x')::uuid AS token"))
        .startsWith("0A000")
        .contains("token");
    assertThat(client.error(COUNT)).startsWith("42P01");
  }

  /**
   * The first sending of the commit succeeds, and a repetition that the library makes is refused.
   */
  @Test
  void aRefusalDeletesNoFileUnlessTheTableCanBeRead() throws IOException {
    client.run(CREATE);
    lake.statusOfFailedCommit = 403;
    onNextCommit(
        commit -> {
          commit.run();
          lake.down = true;
          throw new IllegalStateException("the answer is lost");
        });
    assertThat(client.error("SET job_key = 'k'; " + APPEND)).startsWith("40003");
    lake.down = false;
    assertThat(client.run("SET job_key = 'k'; " + APPEND)).isEqualTo("INSERT 0 50");
    assertTableHas(150, 2);
  }

  @Test
  void aJobWhoseSnapshotIsExpiredBeforeTheTakeoverAppendsOnce() {
    client.run(CREATE);
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    cluster
        .first()
        .before(
            JobCatalogCommand.Finish.class,
            () -> {
              lake.table("db.t").newAppend().commit();
              lake.table("db.t")
                  .expireSnapshots()
                  .expireOlderThan(Long.MAX_VALUE)
                  .retainLast(1)
                  .commit();
              cluster.declareDead(cluster.first());
              other.tick();
            });
    assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    assertThat(client.run(COUNT)).isEqualTo("150");
  }

  @Test
  void aJobCommitsNothingOnceItsUserHasLostTheRight() throws IOException {
    client.run(CREATE);
    cluster
        .first()
        .before(
            JobCatalogCommand.StartPublishing.class,
            () -> admin.run("REVOKE INSERT ON LOCATION lake FROM ann"));
    assertThat(client.error(APPEND)).startsWith("42501");
    assertTableHas(100, 1);
  }

  @Test
  void droppingTheLocationEndsAJobWhoseCatalogIsGoneForGood() {
    onNextCommit(
        _ -> {
          lake.down = true;
          throw new IllegalStateException("the answer is lost");
        });
    assertThat(client.error(CREATE)).startsWith("40003");
    String job = client.lastJob("id");
    assertThat(admin.error("DROP LOCATION lake")).startsWith("55006").contains(job);
    assertThat(admin.error("CREATE OR REPLACE LOCATION lake '/elsewhere'")).startsWith("55006");
    admin.run("DROP LOCATION lake CASCADE");
    InMemoryTestCluster.eventually(
        () -> admin.run("SELECT error FROM system.jobs WHERE id = " + job).contains("may exist"));
  }

  /** With or without the job's rows, the table's history is gone and its files are others. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobAppendsOnceAlthoughItsTableIsRewrittenAndItsSnapshotsExpire(boolean hasCommitted) {
    client.run(CREATE);
    onNextCommit(
        commit -> {
          if (hasCommitted) {
            commit.run();
          }
          cluster.connect().run("CREATE TABLE lake.db.copy AS SELECT * FROM lake.db.t");
          lake.table("db.t").newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
          cluster.connect().run("INSERT INTO lake.db.t SELECT * FROM lake.db.copy");
          lake.table("db.t").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
          throw new IllegalStateException("the answer is lost");
        });
    assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    assertThat(client.run(COUNT)).isEqualTo("150");
    client.run(APPEND);
    assertThat(lake.table("db.t").properties().keySet())
        .filteredOn(key -> key.startsWith("stowage."))
        .hasSize(1);
  }

  private void reachTheCatalogByJdbc() {
    admin.run(
        "CREATE OR REPLACE LOCATION lake '%s' WITH (catalog 'jdbc', catalog_uri '%s')"
            .formatted(warehouse, lake.jdbcUri()));
  }

  /** The first coordinator is paused just before or just after the catalog has its publication. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCoordinatorThatWakesDoesNotCreateADroppedTableAgain(boolean isRecorded) {
    reachTheCatalogByJdbc();
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    String create = "SET job_key = 'k'; " + CREATE;
    AtomicReference<List<String>> tables = new AtomicReference<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (!(request instanceof JobCatalogCommand.StartPublishing)) {
            return call.get();
          }
          cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
          Object reply = isRecorded ? call.get() : null;
          cluster.declareDead(cluster.first());
          other.tick();
          other.connect("ann").run(create);
          InMemoryTestCluster.eventually(() -> lake.tablesIn("db").equals(List.of("t")));
          tables.set(lake.tablesIn("db"));
          lake.drop("db.t");
          return reply == null ? call.get() : reply;
        };
    assertThat(client.run(create)).isEqualTo("SELECT 100");
    assertThat(tables.get()).containsExactly("t");
    assertThat(lake.tablesIn("db")).isEmpty();
  }

  /** The first coordinator stays paused at its question, and the job's input goes meanwhile. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aJobThatFailsAfterATakeoverLeavesNoProvisionalTable(int question) {
    reachTheCatalogByJdbc();
    client.run("CREATE TABLE input AS SELECT 1 AS k");
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    String create = "SET job_key = 'k'; CREATE TABLE lake.db.t AS SELECT * FROM input";
    AtomicInteger asked = new AtomicInteger();
    AtomicReference<List<String>> tables = new AtomicReference<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (request instanceof JobCatalogCommand.StartPublishing
              && asked.incrementAndGet() == question) {
            other.connect("ann").run("DROP TABLE input");
            cluster.declareDead(cluster.first());
            other.tick();
            InMemoryTestCluster.eventually(
                () ->
                    other
                        .connect("ann")
                        .run(
                            "SELECT state FROM system.jobs WHERE sql_text LIKE 'CREATE TABLE lake%'")
                        .matches("done|failed"));
            tables.set(lake.tablesIn("db"));
          }
          return call.get();
        };
    boolean isDone = client.start(create).handle((_, error) -> error == null).join();
    assertThat(tables.get()).isEqualTo(isDone ? List.of("t") : List.of());
    assertThat(isDone).as("a table that was complete is finished").isEqualTo(question == 2);
  }

  @Test
  void aTableWhoseNameIsTakenAtTheLastMomentLeavesNothingBehind() throws IOException {
    reachTheCatalogByJdbc();
    cluster
        .first()
        .before(
            JobCatalogCommand.StartPublishing.class,
            () -> cluster.connect().run(CREATE.replace("100", "7")));
    assertThat(client.error(CREATE)).startsWith("42P07");
    assertThat(lake.tablesIn("db")).containsExactly("t");
    assertTableHas(7, 1);
  }

  /** The request is on its way when its coordinator loses the job. */
  @Test
  void aLateRequestDoesNotCreateADroppedTableAgain() {
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    String create = "SET job_key = 'k'; " + CREATE;
    AtomicReference<String> rows = new AtomicReference<>();
    onNextCommit(
        commit -> {
          cluster.declareDead(cluster.first());
          other.tick();
          other.connect("ann").run(create);
          rows.set(other.connect("ann").run(COUNT));
          lake.drop("db.t");
          commit.run();
        });
    assertThat(client.run(create)).isEqualTo("SELECT 100");
    assertThat(rows.get()).isEqualTo("100");
    assertThat(lake.tablesIn("db")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403, 404, 405, 406, 501})
  void aCatalogThatRegistersNoTableIsNeverAskedToCreateOne(int status) throws IOException {
    lake.statusOfRegistration = status;
    AtomicInteger commits = new AtomicInteger();
    onNextCommit(
        commit -> {
          commits.incrementAndGet();
          commit.run();
        });
    assertThat(client.error(CREATE)).startsWith("0A000").contains("register");
    assertThat(commits).hasValue(0);
    assertThat(client.error(COUNT)).startsWith("42P01");
    try (Stream<Path> files = Files.walk(warehouse.resolve("db/t/data"))) {
      assertThat(files).noneMatch(Files::isRegularFile);
    }
    lake.statusOfRegistration = 0;
    client.run(CREATE);
    lake.statusOfRegistration = status;
    client.run(APPEND);
    assertTableHas(150, 2);
  }

  @Test
  void aRegisteredTableKeepsNoTraceOfThat() throws IOException {
    client.run(CREATE);
    assertTableHas(100, 1);
    TableMetadata table = ((HasTableOperations) lake.table("db.t")).operations().current();
    assertThat(table.properties())
        .doesNotContainKeys("stowage.step", TableProperties.METADATA_PREVIOUS_VERSIONS_MAX);
    assertThat(table.previousFiles())
        .allMatch(entry -> lake.table("db.t").io().newInputFile(entry.file()).exists());
    assertThat(warehouse.resolve("db/t/metadata").toFile().list())
        .noneMatch(name -> name.contains("stowage-"));
  }

  @Test
  void aTableThatIsRenamedAsItAppearsKeepsItsMetadata() {
    onNextCommit(
        commit -> {
          commit.run();
          lake.rename("db.t", "db.u");
          cluster.connect().run(CREATE.replace("100", "7"));
        });
    client.run(CREATE);
    assertThat(client.run("SELECT count(*) FROM lake.db.u")).isEqualTo("100");
  }

  @Test
  void aCommitThatMayStillLandIsNotRepeatedIntoARefusal() throws IOException {
    client.run(CREATE);
    onNextCommit(
        _ -> {
          lake.statusOfFailedCommit = 503;
          onNextCommit(
              _ -> {
                lake.statusOfFailedCommit = 401;
                throw new IllegalStateException("refused");
              });
          throw new IllegalStateException("unavailable");
        });
    assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    assertTableHas(150, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {301, 302, 403, 405, 406, 419, 422, 501})
  void aRefusedCommitEndsItsJob(int status) throws IOException {
    client.run(CREATE);
    lake.statusOfFailedCommit = status;
    lake.interceptor =
        _ -> {
          throw new IllegalStateException("refused");
        };
    assertThat(client.error(APPEND)).startsWith("58030");
    assertTableHas(100, 1);
  }

  @Test
  void soDoesACatalogThatIsReadOnly() throws IOException {
    client.run(CREATE);
    lake.configuration =
        "{\"endpoints\": [\"GET /v1/{prefix}/namespaces/{namespace}/tables/{table}\"]}";
    assertThat(client.error(APPEND)).startsWith("58030");
    admin.run(
        "CREATE OR REPLACE LOCATION lake '%s' WITH (catalog 'jdbc', catalog_uri 'jdbc:sqlite:file:%1$s.db?mode=ro')"
            .formatted(warehouse));
    assertThat(client.error(APPEND)).startsWith("58030");
    assertTableHas(100, 1);
    assertThat(client.run("SELECT state FROM system.jobs WHERE sql_text LIKE 'INSERT%'"))
        .isEqualTo("failed\nfailed");
    admin.run("DROP LOCATION lake");
  }

  @Test
  void aCatalogMayHaveSnapshotsLoadedLazily() throws IOException {
    client.run(CREATE);
    client.run(APPEND);
    lake.configuration = "{\"defaults\": {\"snapshot-loading-mode\": \"refs\"}}";
    client.run(APPEND);
    assertTableHas(200, 3);
  }

  @Test
  void aTableThatIsRenamedWhileItsAnswerIsLostIsCreatedOnce() {
    onNextCommit(
        commit -> {
          commit.run();
          lake.rename("db.t", "db.u");
          throw new IllegalStateException("the answer is lost");
        });
    client.run(CREATE);
    assertThat(client.run("SELECT count(*) FROM lake.db.u")).isEqualTo("100");
    assertThat(lake.tablesIn("db")).containsExactly("u");
  }

  @Test
  void aLongerTextOfAnotherEngineIsCutByACast() {
    client.run("CREATE TABLE lake.db.t AS SELECT 'HAM'::varchar(3) AS depot");
    client.run("CREATE TABLE lake.db.u AS SELECT 'HAMBURG'::text AS depot");
    lake.borrowFiles("db.t", "db.u", _ -> {});
    assertThat(client.run("SELECT DISTINCT depot::varchar(3) FROM lake.db.t")).isEqualTo("HAM");
    assertThat(client.run("CREATE TABLE copied AS TABLE lake.db.t")).isEqualTo("SELECT 2");
  }

  @Test
  void aWholeManifestMayBeShorterThanItsListSays() throws IOException {
    client.run(CREATE);
    var table = lake.table("db.t");
    var manifest = table.currentSnapshot().allManifests(table.io()).getFirst();
    var files = lake.files("db.t");
    Path file = Path.of(URI.create(manifest.path()));
    Files.delete(file);
    try (var shorter =
        ManifestFiles.write(2, table.spec(), table.io().newOutputFile(manifest.path()), null)) {
      files.forEach(each -> shorter.add(each.copyWithoutStats()));
    }
    assertThat(Files.size(file)).isLessThan(manifest.length());
    assertThat(client.run(COUNT)).startsWith("100");
  }

  @Test
  void aMessageThatFailsAfterAnAppendGetsNoDefiniteError() throws IOException {
    client.run(CREATE);
    assertThatThrownBy(() -> client.message(APPEND + "; SELECT 1 / 0"))
        .isInstanceOfSatisfying(
            StowageException.class, error -> assertThat(error.state().code()).isEqualTo("40003"))
        .hasMessageContaining("division by zero");
    assertTableHas(150, 2);
  }

  @Test
  void norDoesACommitThatFailsAfterOne() {
    client.run(CREATE);
    client.run("CREATE TABLE progress AS SELECT 0 AS n");
    client.run("BEGIN; " + APPEND + "; UPDATE progress SET n = 1");
    admin.run("UPDATE progress SET n = 2");
    assertThat(client.error("COMMIT")).startsWith("40003").contains("and stays");
  }

  @Test
  void aDeclaredLimitIsKeptOrRefused() {
    client.run("CREATE TABLE lake.db.t AS SELECT 'abc'::varchar(3) AS code");
    assertThat(client.error("INSERT INTO lake.db.t VALUES ('abcdef')")).startsWith("22001");
    assertThat(client.error("CREATE TABLE lake.db.u AS SELECT 100::numeric(5, -2) AS n"))
        .startsWith("0A000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aManifestOrItsListThatIsCutOffIsAnError(boolean isList) throws IOException {
    client.run(CREATE);
    var snapshot = lake.table("db.t").currentSnapshot();
    String url =
        isList
            ? snapshot.manifestListLocation()
            : snapshot.allManifests(lake.table("db.t").io()).getFirst().path();
    Path file = Path.of(URI.create(url));
    byte[] whole = Files.readAllBytes(file);
    for (int lost : List.of(1, 20, 60)) {
      Files.write(file, Arrays.copyOf(whole, whole.length - lost));
      assertThat(client.error(COUNT)).startsWith("22").contains(url);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"right", "wrong", "missing", "without a parent"})
  void aListThatIsCutBetweenTwoBlocksIsAnErrorButAWrongTotalIsNot(String total) throws IOException {
    client.run(CREATE);
    client.run(APPEND);
    if (total.equals("without a parent")) {
      lake.table("db.t").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    } else if (!total.equals("right")) {
      TableMetadata current = ((HasTableOperations) lake.table("db.t")).operations().current();
      Path metadata = Path.of(URI.create(current.metadataFileLocation()));
      Files.writeString(
          metadata,
          Files.readString(metadata)
              .replace(
                  "total-data-files\":\"",
                  total.equals("wrong") ? "total-data-files\":\"9" : "other\":\""));
    }
    String url = lake.table("db.t").currentSnapshot().manifestListLocation();
    Path list = Path.of(URI.create(url));
    List<GenericRecord> manifests;
    try (var reader =
        new DataFileReader<GenericRecord>(list.toFile(), new GenericDatumReader<>())) {
      manifests = List.of(reader.next(), reader.next());
    }
    var schema = manifests.getFirst().getSchema();
    GenericRecord empty = GenericData.get().deepCopy(schema, manifests.getFirst());
    empty.put("added_files_count", 0);
    for (boolean fillsBlock : List.of(false, true)) {
      var bytes = new ByteArrayOutputStream();
      int cut;
      try (var writer = new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())) {
        writer.create(schema, bytes).append(manifests.getFirst());
        for (int header = bytes.size(); fillsBlock && bytes.size() == header; ) {
          writer.append(empty);
        }
        cut = (int) writer.sync();
        writer.append(manifests.getLast());
      }
      Files.write(list, bytes.toByteArray());
      assertThat(client.run(COUNT)).isEqualTo("150");
      Files.write(list, Arrays.copyOf(bytes.toByteArray(), cut));
      if (fillsBlock || !total.equals("without a parent")) {
        assertThat(client.error(COUNT)).startsWith("22").contains(url);
      } else {
        assertThat(client.run(COUNT)).isEqualTo("50");
      }
    }
  }

  @Test
  void aRefusalAfterALostAnswerDoesNotDenyATableThatIsStillToAppear() {
    onNextCommit(
        commit -> {
          // The server has read the file, and has yet to record the table.
          commit.run();
          lake.setVisible(false);
          lake.statusOfRegistration = 403;
          throw new IllegalStateException("the gateway gives up");
        });
    String outcome = client.error(CREATE);
    lake.setVisible(true);
    assertThat(client.run(COUNT)).isEqualTo("100");
    assertThat(outcome).startsWith("40003");
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "other"})
  void aTableThatIsReplacedWithOtherColumnsGetsNoRows(String column) {
    client.run(CREATE);
    Schema schema = new Schema(Types.NestedField.optional(1, column, Types.DateType.get()));
    onNextCommit(
        commit -> {
          lake.replace("db.t", schema);
          commit.run();
        });
    assertThat(client.error(APPEND)).startsWith("40001").contains("replaced");
    assertThat(client.run(COUNT)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplacementAfterALostAnswerLeavesNoDoubt(boolean hasCommitted) {
    client.run(CREATE);
    onNextCommit(
        commit -> {
          if (hasCommitted) {
            commit.run();
          }
          lake.replace("db.t", DATES);
          throw new IllegalStateException("the answer is lost");
        });
    if (hasCommitted) {
      assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    } else {
      assertThat(client.error(APPEND)).doesNotStartWith("40003").doesNotContain("may exist");
      assertThat(lake.table("db.t").currentSnapshot())
          .as("a late request, which may expect no snapshot, finds one that it does not know")
          .isNotNull();
    }
    assertThat(client.run(COUNT)).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noRequestWithRowsExpectsATableWithoutASnapshot(boolean losesFirstRequest) {
    client.run(CREATE);
    lake.replace("db.t", lake.table("db.t").schema());
    if (losesFirstRequest) {
      onNextCommit(
          _ -> {
            throw new IllegalStateException("the request is lost");
          });
    }
    assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    assertThat(lake.table("db.t").currentSnapshot().parentId()).isNotNull();
  }

  @Test
  void aTableThatHasLostItsSnapshotGetsAnEmptyOneBeforeTheRows() {
    client.run(CREATE);
    onNextCommit(
        _ -> {
          lake.replace("db.t", lake.table("db.t").schema());
          throw new IllegalStateException("the request is lost");
        });
    assertThat(client.run(APPEND)).isEqualTo("INSERT 0 50");
    assertThat(client.run(COUNT)).isEqualTo("50");
    assertThat(lake.table("db.t").currentSnapshot().parentId())
        .as("the snapshot that the request has expected")
        .isNotNull();
  }

  /** It has lost a race, and tries again on a history that no longer shows how its job ended. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCoordinatorThatWakesAddsNoRowsToAReplacedTable(boolean hasFailed) {
    client.run(CREATE);
    Schema original = lake.table("db.t").schema();
    InMemoryTestCluster.TestCoordinator other =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    String state = "SELECT state FROM system.jobs WHERE sql_text LIKE 'INSERT%'";
    onNextCommit(
        commit -> {
          if (hasFailed) {
            lake.replace("db.t", DATES);
          }
          cluster.declareDead(cluster.first());
          other.tick();
          InMemoryTestCluster.eventually(
              () -> other.connect("ann").run(state).matches("done|failed"));
          lake.replace("db.t", original);
          lake.table("db.t").newAppend().commit();
          commit.run();
        });
    assertThat(client.start(APPEND).handle((_, error) -> error != null).join())
        .isEqualTo(hasFailed);
    assertThat(lake.files("db.t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {406, 501})
  void aCatalogThatCannotRegisterLeavesNoDoubtAfterALostAnswer(int status) {
    onNextCommit(
        _ -> {
          lake.statusOfRegistration = status;
          throw new IllegalStateException("the gateway gives up");
        });
    assertThat(client.error(CREATE)).doesNotStartWith("40003").doesNotContain("may exist");
    assertThat(client.error(COUNT)).startsWith("42P01");
  }

  @Test
  void the404OfAGatewayIsNoDroppedTable() throws IOException {
    client.run(CREATE);
    lake.unroutedLoads.set(1000);
    assertThat(client.error(COUNT)).startsWith("58030").contains("404");
    assertThat(client.error(COUNT)).startsWith("58030").contains("404");
    lake.unroutedLoads.set(0);
    onNextCommit(
        commit -> {
          commit.run();
          lake.unroutedLoads.set(4);
          throw new IllegalStateException("the answer is lost");
        });
    String append = "SET job_key = 'k'; " + APPEND;
    var _ = client.start(append).handle((_, _) -> "").join();
    assertThat(client.run(append)).isEqualTo("INSERT 0 50");
    assertTableHas(150, 2);
  }
}
