package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.coordinator.maintenance.AuditJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceJob;
import io.stowage.coordinator.replay.MembersAgree;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.session.ResultPermit;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.Privilege;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No row leaves without a record. Ann owns {@code t}, which Eve may read as one of finance. */
@ExtendWith(MembersAgree.class)
class AuditTest extends InMemoryClusterTestBase {
  private static final String DENIED = "42501";
  private static final String GAPLESS =
      "SELECT count(*) = max(id), count(DISTINCT id) = max(id), min(id) FROM system.audit";

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    makeT("PARTITIONED BY HASH (k)");
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE ROLE finance; CREATE USER eve IN ROLE finance; GRANT SELECT ON t TO finance");
    eve = cluster.first().connect("eve");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM t | read t
          SELECT k FROM t, system.users WHERE k = 1 | read t
          SELECT k FROM t WHERE k IN (SELECT relnatts FROM pg_class) | read t
          COPY t TO STDOUT | read t
          EXPLAIN ANALYZE SELECT v, count(*) FROM t GROUP BY v | read t
          EXPLAIN TABLE t |
          TABLE system.users |
          TABLE few | read t,read few definition
          CREATE TABLE u AS TABLE t | read t,write u create
          CREATE TABLE u CLONE t | read t,write u clone
          CREATE TEMP TABLE u (k int); INSERT INTO u VALUES (1) | write pg_temp.u create,write pg_temp.u append
          BEGIN; CREATE TABLE u (k int); COMMIT | write u create,write u commit
          CREATE TABLE u (k int); CREATE VIEW w AS TABLE u; DROP TABLE u CASCADE | write u create,write w define,write u drop,write w drop
          SET job_key = 'k'; TABLE t; SET job_key = 'k'; TABLE t | read t,read t repeat
          SET job_key = 'k'; BEGIN; TABLE t; COMMIT; SET job_key = 'k'; BEGIN; TABLE t; COMMIT | read t,read t repeat
          """)
  void recordsEveryWayToRows(String statements, @Nullable String expected) {
    client.run("CREATE VIEW few AS SELECT k FROM t WHERE v = 1; GRANT SELECT ON few TO eve");
    eve.run(statements);

    assertThat(accessesOf("eve").lines().distinct())
        .containsExactlyElementsOf(
            expected == null ? List.of() : Splitter.on(',').splitToList(expected));
  }

  @Test
  void aReadIsRecordedBeforeItsFirstRowAndWithoutAnotherCommand() {
    List<Object> commands = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          // The third copies of the table may be reported at any time.
          if (request instanceof CatalogCommand<?>
              && !(request instanceof ReplicaCatalogCommand.AddReplicas)) {
            commands.add(request);
          }
          return call.get();
        };
    eve.run("SET ROLE finance; SET query_tag = 'month end'");
    try (var _ = ((StatementReply.Rows) eve.reply("TABLE t")).rows()) {
      assertThat(commands).hasSize(1);
      assertThat(
              admin.run(
                  "SELECT role_name, query_tag, sql_text FROM system.audit WHERE user_name = 'eve'"))
          .isEqualTo("finance|month end|TABLE t");
    }
    assertThat(eve.lastJob("role_name, query_tag")).isEqualTo("finance|month end");
    assertThat(eve.error("SET query_tag = '%s'".formatted("x".repeat(257)))).startsWith("22023");
  }

  @Test
  void recordsOldVersionsFilesAndBackups(@TempDir Path folder) {
    String version = client.run("SELECT max(version) FROM system.table_history");
    String url = folder.toUri() + "out.csv";
    admin.run(
        "CREATE LOCATION here '%s'; GRANT ALL ON LOCATION here TO eve".formatted(folder.toUri()));
    client.run("DELETE FROM t WHERE v = 1");
    eve.run("COPY (SELECT * FROM t FOR VERSION AS OF %s) TO '%s'".formatted(version, url));
    eve.run("SELECT count(*) FROM system.users, read_csv('%s')".formatted(url));
    cluster.catalog().call(new ReplicaCatalogCommand.PinNamedBackup(1, "nightly", false));

    assertThat(accessesOf("eve").lines())
        .containsExactly("read t as of " + version, "write " + url + " export", "read " + url);
    assertThat(accessesOf("admin")).contains("backup nightly backup");
  }

  @Test
  void aChangeOfRightsIsRecordedWhateverItsTextShows() {
    client.run("GRANT /*%s*/ INSERT, DELETE ON t TO eve, bob".formatted(" ".repeat(5000)));
    assertThat(eve.error("GRANT SELECT ON t TO PUBLIC")).startsWith(DENIED);
    admin.run("REVOKE finance FROM eve; ALTER USER eve SUPERUSER PASSWORD 'secret'");

    assertThat(
            admin.run(
                "SELECT user_name, object_name, detail FROM system.audit WHERE action = 'rights' ORDER BY id"))
        .endsWith(
            """
            admin|finance|grant membership to eve
            admin|t|grant select to finance
            ann|t|grant insert, delete to eve, bob
            admin|finance|revoke membership from eve
            admin|eve|alter role superuser password""");
    assertThat(
            admin.run(
                "SELECT id FROM system.audit WHERE sql_text LIKE '%secret''%' AND action = 'rights'"))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAGrantOpensItAndNobodyChangesIt(boolean isArchived) {
    admin.run(
        """
        CREATE VIEW mine AS SELECT id FROM system.audit WHERE user_name = 'ann' AND action = 'write';
        GRANT SELECT ON mine TO ann; GRANT SELECT ON ALL TABLES TO eve;
        CREATE FUNCTION peek() RETURNS bigint RETURN (SELECT count(*) FROM system.audit)""");
    if (isArchived) {
      fill();
      archive();
    }
    for (String read :
        List.of(
            "TABLE system.audit",
            "SELECT peek()",
            "SELECT count(*) FROM pg_class, system.audit",
            "CREATE TABLE copy AS TABLE system.audit",
            "GRANT SELECT ON system.audit TO eve",
            "ALTER TABLE system.audit SET RETENTION '1 day'")) {
      assertThat(eve.error(read)).as(read).matches("(42501|42P01) .*");
    }
    assertThat(client.run("SELECT min(id) FROM mine")).isEqualTo("3");

    admin.run("GRANT SELECT ON system.audit TO finance");
    assertThat(eve.run(GAPLESS)).isEqualTo("t|t|1");
    assertThat(accessesOf("eve")).isEqualTo("read system.audit");
    assertThat(eve.run("SELECT grantee FROM system.grants WHERE table_name = 'system.audit'"))
        .isEqualTo("finance");
    assertThat(admin.run("SELECT count(*) FROM pg_class WHERE relname = 'audit'")).isEqualTo("1");
    for (String change :
        List.of(
            "DELETE FROM system.audit",
            "UPDATE system.audit SET user_name = 'ann'",
            "INSERT INTO system.audit (id) VALUES (1)",
            "TRUNCATE system.audit",
            "DROP TABLE IF EXISTS system.audit",
            "DROP TABLE system.audit PURGE",
            "DROP TABLE t, system.audit CASCADE",
            "CREATE OR REPLACE TABLE system.audit AS SELECT 1 AS id",
            "CREATE TABLE system.audit CLONE t",
            "CREATE TABLE part CLONE system.audit",
            "CREATE TABLE part CLONE system.audit FOR TIMESTAMP AS OF now()",
            "SELECT count(*) FROM system.audit FOR TIMESTAMP AS OF now()",
            "CREATE VIEW system.audit AS SELECT 1",
            "CREATE UNIQUE INDEX ON system.audit (id)",
            "ALTER TABLE system.audit RENAME TO other",
            "ALTER TABLE system.audit SET SCHEMA public",
            "ALTER TABLE system.audit OWNER TO eve",
            "ALTER TABLE system.audit RESTORE FOR TIMESTAMP AS OF now()",
            "ALTER TABLE system.audit COMPACT",
            "COMMENT ON TABLE system.audit IS 'x'",
            "ALTER TABLE system.audit DROP COLUMN user_name",
            "ALTER TABLE system.audit SET RETENTION '1 hour'",
            "GRANT DELETE ON system.audit TO eve")) {
      assertThat(admin.error(change)).as(change).matches("(42501|42P01|0A000|0LP01|22023) .*");
    }
    eve.run("CREATE VIEW hers AS TABLE system.audit");
    List<String> keyed =
        List.of(
            "SET job_key = 'a'; SELECT min(id) FROM hers",
            "SET job_key = 'b'; BEGIN; SELECT min(id) FROM system.audit; CREATE TABLE u (k int); COMMIT");
    keyed.forEach(eve::run);
    eve.run(GAPLESS);
    ResultPermit open = eve.session().permitForLatestResult();
    admin.run("REVOKE finance FROM eve");
    assertThat(eve.error(GAPLESS)).startsWith(DENIED);
    assertThatThrownBy(open::require).hasMessageContaining("lost a role");
    keyed.forEach(again -> assertThat(eve.error(again)).doesNotStartWith("no error"));
  }

  @Test
  void aSuperuserSeesThatItHasLostFilesAndCanGiveUpThoseAndNoOthers() {
    String shown = "SELECT name FROM system.tables WHERE min_copies = 0";
    fill();
    archive();
    List<DataFile> lost = cluster.manifest(Privilege.AUDIT).files();
    long lostRows = lost.stream().mapToLong(DataFile::rows).sum();
    fill();
    archive();
    assertThat(admin.error("TRUNCATE system.audit")).startsWith(DENIED);
    assertThat(admin.run(shown)).isEmpty();

    for (WorkerId worker : cluster.catalog().topology().workers().keySet()) {
      lost.forEach(file -> cluster.deleteFrom(worker, file.id()));
      cluster.restart(worker);
    }
    assertThat(admin.run(shown)).isEqualTo("system.audit");
    assertThat(eve.run(shown)).isEmpty();
    assertThat(eve.error("TRUNCATE system.audit")).startsWith(DENIED);
    admin.run("BEGIN");
    assertThat(admin.error("TRUNCATE system.audit")).startsWith(DENIED);
    admin.run("ROLLBACK");
    assertThat(new BackedUpCluster(cluster.catalogImage()).files())
        .anyMatch(file -> file.holders().isEmpty());
    admin.run("TRUNCATE system.audit");

    assertThat(admin.run(shown)).isEmpty();
    assertThat(new BackedUpCluster(cluster.catalogImage()).files())
        .isNotEmpty()
        .noneMatch(file -> file.holders().isEmpty());
    fill();
    archive();
    assertThat(admin.run("SELECT min(id) - 1, max(id) - count(*) FROM system.audit"))
        .isEqualTo(lostRows + "|" + lostRows);
    assertThat(accessesOf(BuiltInUsers.ADMIN)).contains("write system.audit");
  }

  @Test
  void everyRowIsReadOnceWheneverRowsMoveToTheWorkers() {
    fill();
    archive();
    var reader = cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    for (int call : List.of(1, 3, Integer.MAX_VALUE)) {
      fill();
      AtomicInteger callsLeft = new AtomicInteger(call);
      reader.interceptor =
          (request, send) -> {
            if (request instanceof CatalogCommand<?>
                || (request instanceof CatalogQuery.ListAudit
                    && callsLeft.decrementAndGet() == 0)) {
              archive();
            }
            return send.get();
          };
      assertThat(reader.connect("bob").run(GAPLESS)).isEqualTo("t|t|1");
      archive();
    }
    cluster.first().runAsSystem("ALTER TABLE system.audit COMPACT");
    cluster.first().runAsSystem("ALTER TABLE system.audit SET SORTED BY (recorded_at)");
    assertThat(admin.run(GAPLESS)).isEqualTo("t|t|1");
    assertThat(admin.run("SELECT user_name FROM system.audit ORDER BY id LIMIT 1"))
        .isEqualTo("admin");
    assertThat(admin.run("SELECT recent_bytes < 4500000 FROM system.audit_status")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " WHERE EXISTS (SELECT FROM system.users)"})
  void aQueryIsPlannedAgainIfTheFirstArchivingOvertakesIt(String condition) {
    fill();
    var reader = cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    reader.interceptor =
        (request, send) -> {
          var reply = send.get();
          if (request instanceof CatalogQuery.ReadTables) {
            archive();
          }
          return reply;
        };
    assertThat(reader.connect("bob").run(GAPLESS + condition)).isEqualTo("t|t|1");
  }

  @Test
  void aQueryOfItsStoredPartStopsNoAdvice() {
    fill();
    archive();
    admin.run(GAPLESS);

    assertThat(admin.run("TABLE system.advice")).isEmpty();
  }

  @Test
  void aMaterializedViewOfItOutlastsTheFirstArchiving() {
    admin.run(
        "CREATE MATERIALIZED VIEW counts AS SELECT count(*) = max(id), max(id) > 1000 AS many FROM system.audit");
    fill();
    archive();

    assertThat(admin.run("REFRESH MATERIALIZED VIEW counts; TABLE counts")).isEqualTo("t|t");
    assertThat(
            admin.run(
                "CREATE MATERIALIZED VIEW later AS SELECT min(id) FROM system.audit; REFRESH MATERIALIZED VIEW later; TABLE later"))
        .isEqualTo("1");
  }

  @Test
  void aStoredJoinCountsAsAReadOfBothTables() {
    client.run(
        """
        CREATE TABLE d PARTITIONED BY HASH (id) AS SELECT i AS id, i % 7 AS x FROM generate_series(0, 9) g(i);
        ALTER TABLE t ADD LAYOUT by_x (k, v, d.x) JOIN d ON v = id PARTITIONED BY HASH (x);
        GRANT SELECT ON d TO eve""");
    String query = "SELECT x, count(DISTINCT k) FROM t JOIN d ON v = id GROUP BY x";
    assertThat(eve.run("SET broadcast = off; EXPLAIN " + query)).contains("by_x");
    eve.run(query);

    assertThat(accessesOf("eve").lines()).containsExactlyInAnyOrder("read t", "read d");
  }

  @Test
  void anAppendThatRunsTwiceIsPublishedOnce() {
    fill();
    String append = new AuditJobGenerator(cluster.first()).plan().getLast().sql();
    archive();

    assertThatThrownBy(() -> cluster.first().runAsSystem(append))
        .hasMessageContaining("not the next");
    assertThat(admin.run(GAPLESS)).isEqualTo("t|t|1");
  }

  @Test
  void recordsEndWithTheirOwnRetention() {
    eve.run("TABLE t");
    cluster.advanceClock(Duration.ofDays(300));
    eve.run("COPY t TO STDOUT");
    archive();
    String texts = "SELECT sql_text FROM system.audit WHERE user_name = 'eve' ORDER BY id";
    assertThat(admin.run(texts)).isEqualTo("TABLE t\nCOPY t TO STDOUT");

    admin.run("ALTER TABLE system.audit SET RETENTION '30 days'");
    archive();
    assertThat(admin.run(texts)).isEqualTo("COPY t TO STDOUT");
    assertThat(admin.run("SELECT retention_days FROM system.audit_status")).isEqualTo("30");
  }

  /** Adds enough rows for an append to be due. */
  private void fill() {
    String views = IntStream.range(0, 49).mapToObj(i -> "v" + i).collect(Collectors.joining(", "));
    if (client.run("SELECT name FROM system.views WHERE name = 'v0'").isEmpty()) {
      Splitter.on(", ")
          .split(views)
          .forEach(view -> client.run("CREATE VIEW %s AS SELECT 1 AS %<s".formatted(view)));
    }
    for (int i = 0; i < 22; i++) {
      client.run("REVOKE /*%s*/ ALL ON %s FROM bob".formatted(" ".repeat(4000), views));
    }
  }

  private void archive() {
    InMemoryTestCluster.TestCoordinator first = cluster.first();
    var generator = new AuditJobGenerator(first);
    for (List<MaintenanceJob> due = generator.plan(); !due.isEmpty(); due = generator.plan()) {
      due.forEach(job -> first.runAsSystem(job.sql()));
    }
  }

  private String accessesOf(String user) {
    return admin.run(
        "SELECT concat_ws(' ', action, object_name, detail) FROM system.audit WHERE user_name = '%s' ORDER BY id"
            .formatted(user));
  }
}
