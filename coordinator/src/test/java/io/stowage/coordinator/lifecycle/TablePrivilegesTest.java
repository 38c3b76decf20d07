package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ann owns {@code t}, and Eve starts with no right to it. */
class TablePrivilegesTest extends InMemoryClusterTestBase {
  private static final String DENIED = "42501";
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String INSERT = "INSERT INTO t VALUES (0, 0)";

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    makeT("PARTITIONED BY HASH (k)");
    admin =
        cluster.addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED).connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
  }

  @Test
  void everyWayToReadTakesSelect() {
    List<String> reads =
        List.of(
            COUNT,
            "SELECT * FROM public.t WHERE false",
            "WITH t AS (TABLE t) TABLE t",
            "SELECT 1 WHERE EXISTS (SELECT 1 FROM t)",
            "SELECT max(k) FROM t, system.nodes",
            "EXPLAIN " + COUNT,
            "EXPLAIN ANALYZE " + COUNT,
            "COPY t TO STDOUT",
            "CREATE TABLE loot AS TABLE t",
            "INSERT INTO loot TABLE t");
    client.run("GRANT INSERT ON t TO eve");
    assertThat(reads).allSatisfy(sql -> assertThat(eve.error(sql)).startsWith(DENIED));
    SqlStatement query = eve.session().parse("TABLE t").getFirst();
    assertThatThrownBy(() -> eve.session().describe(query, List.of()))
        .hasMessageContaining("permission denied");

    assertThat(client.run("GRANT SELECT ON TABLE t TO eve")).isEqualTo("GRANT");
    reads.forEach(eve::run);
    assertThat(eve.run("SELECT count(*) FROM loot")).isEqualTo("2000");
    assertThat(client.error("TABLE loot")).startsWith(DENIED);
    client.run("REVOKE ALL ON t FROM eve");
    assertThat(eve.error(COUNT)).startsWith(DENIED);
  }

  @Test
  void addingRowsTakesInsertAndNothingElse() {
    client.run("GRANT SELECT ON t TO PUBLIC");
    for (String sql : List.of(INSERT, "EXPLAIN " + INSERT, "COPY t FROM STDIN")) {
      assertThat(eve.error(sql)).startsWith(DENIED);
    }
    client.run("REVOKE SELECT ON t FROM PUBLIC; GRANT INSERT ON t TO PUBLIC");
    assertThat(eve.run(INSERT)).isEqualTo("INSERT 0 1");
    assertThat(eve.copy("COPY t FROM STDIN (FORMAT csv)", "1,2\n")).isEqualTo("COPY 1");
    assertThat(client.run(COUNT)).isEqualTo("1002");
  }

  @Test
  void allElseTakesOwnership() {
    List<String> changes =
        List.of(
            "ALTER TABLE t SPLIT PARTITION 0",
            "ALTER TABLE t SET SORTED BY (v)",
            "CREATE OR REPLACE TABLE t AS SELECT 1 AS k",
            "CREATE OR REPLACE TABLE t (k INT)",
            "GRANT SELECT ON t TO PUBLIC",
            "REVOKE SELECT ON t FROM PUBLIC",
            "ALTER TABLE t OWNER TO eve",
            "DROP TABLE IF EXISTS t");
    client.run("GRANT ALL PRIVILEGES ON t TO eve");
    assertThat(changes)
        .allSatisfy(sql -> assertThat(eve.error(sql)).startsWith(DENIED + " must be owner"));
    assertThat(eve.error("CREATE OR REPLACE TABLE t (k INT) FROM STDIN")).startsWith(DENIED);
    assertThat(eve.error("CREATE TABLE t (k INT)")).startsWith("42P07");

    assertThat(client.error("ALTER TABLE t OWNER TO eve"))
        .as("it would evade max_stored_bytes")
        .startsWith(DENIED)
        .contains("only superusers");
    admin.run("ALTER TABLE t OWNER TO eve");
    assertThat(client.error(COUNT)).startsWith(DENIED);
    changes.forEach(eve::run);
  }

  @Test
  void rightsOutliveAReplacementButNotADrop() {
    client.run("GRANT SELECT ON t TO eve");
    admin.run("CREATE OR REPLACE TABLE t AS SELECT 1 AS k");
    assertThat(eve.run("SELECT name, owner FROM system.tables")).isEqualTo("t|ann");
    assertThat(eve.run("TABLE system.grants")).isEqualTo("t|eve|SELECT");

    client.run("DROP TABLE t; CREATE TABLE t (k INT)");
    assertThat(eve.error(COUNT)).startsWith(DENIED);
    assertThat(eve.run("TABLE system.tables") + eve.run("TABLE system.partitions")).isEmpty();
  }

  @Test
  void allTablesInTheSchemaPublicAreThoseThatExist() {
    String grant = "GRANT SELECT ON ALL TABLES IN SCHEMA public TO eve";
    client.run("CREATE SCHEMA s; CREATE TABLE s.t AS TABLE t; GRANT USAGE ON SCHEMA s TO eve");
    client.run("CREATE VIEW v AS TABLE t; CREATE FUNCTION one() RETURNS int RETURN 1");
    assertThat(eve.error(grant)).startsWith(DENIED);
    admin.run("BEGIN; %s; ROLLBACK".formatted(grant));
    assertThat(eve.error(COUNT)).startsWith(DENIED);

    admin.run("CREATE TEMP TABLE scratch (k int)");
    admin.run("BEGIN; CREATE TABLE own (k int); %s; COMMIT".formatted(grant));
    client.run("CREATE TABLE later AS TABLE t");
    assertThat(
            admin.run(
                "SELECT table_name FROM system.grants WHERE grantee = 'eve' AND privilege = 'SELECT' ORDER BY 1"))
        .isEqualTo("own\nt\nv");
    assertThat(eve.run("SELECT count(*) FROM v")).isEqualTo("1000");
    assertThat(eve.error("TABLE later")).startsWith(DENIED);
    assertThat(eve.error("TABLE s.t")).startsWith(DENIED);
    client.run("REVOKE SELECT ON v FROM eve");

    admin.run("GRANT SELECT ON ALL TABLES TO eve");
    admin.run("REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM eve");
    assertThat(eve.error(COUNT)).startsWith(DENIED);
    assertThat(eve.error("TABLE later")).startsWith(DENIED);
  }

  @Test
  void allTablesIncludesLaterOnesButNotTheJobs() {
    assertThat(client.error("GRANT SELECT ON ALL TABLES TO ann")).startsWith(DENIED);
    admin.run("GRANT SELECT ON ALL TABLES TO eve");
    client.run("CREATE TABLE later AS TABLE t; GRANT SELECT ON t TO eve");
    assertThat(eve.run("SELECT count(*) FROM later")).isEqualTo("1000");
    assertThat(eve.run("SELECT DISTINCT user_name FROM system.jobs")).isEqualTo("eve");
    assertThat(client.error("REVOKE SELECT ON later FROM eve")).startsWith("0LP01");

    admin.run("REVOKE SELECT ON ALL TABLES FROM eve");
    assertThat(eve.error(COUNT)).startsWith(DENIED);
  }

  @Test
  void aRevokeBetweenPlanAndBeginHolds() {
    client.run("GRANT SELECT ON t TO eve");
    cluster
        .first()
        .before(JobCatalogCommand.Submit.class, () -> admin.run("REVOKE SELECT ON t FROM eve"));
    assertThat(eve.error("SELECT sum(k) FROM t")).startsWith(DENIED);
    assertThat(eve.lastJob("state, inputs")).isEqualTo("failed|");
  }

  @Test
  void aRevokeBeforeCommitHolds() {
    client.run("GRANT INSERT ON t TO eve");
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> admin.run("REVOKE INSERT ON t FROM eve"));
    assertThat(eve.error(INSERT)).startsWith(DENIED);
    assertThat(client.run(COUNT)).isEqualTo("1000");
  }

  @Test
  void aTableThatAnotherMakesMeanwhileIsNeitherReplacedNorDropped() {
    for (String sql : List.of("DROP TABLE u", "CREATE OR REPLACE TABLE u AS SELECT 1 AS k")) {
      admin.run("DROP TABLE IF EXISTS u");
      eve.run("CREATE TABLE u (k INT)");
      cluster
          .first()
          .before(
              JobCatalogCommand.Commit.class,
              () -> admin.run("DROP TABLE u; CREATE TABLE u AS SELECT 7 AS k"));
      assertThat(eve.error(sql)).startsWith(DENIED);
      assertThat(admin.run("TABLE u")).isEqualTo("7");
    }
  }

  @Test
  void aJobAsksTheCatalogNoMoreForAUserThanForTheAdmin() {
    client.run("GRANT ALL ON t TO eve");
    assertThat(eve.run("SHOW search_path")).isEqualTo("public");
    assertThat(requestsOf(eve))
        .isNotEmpty()
        .isEqualTo(requestsOf(cluster.first().connect(BuiltInUsers.ADMIN)));
  }

  /** Late copies are reported at their own pace, and so are left out. */
  private List<Class<?>> requestsOf(SessionTestClient sender) {
    List<Class<?>> kinds = new CopyOnWriteArrayList<>();
    cluster.first().interceptor =
        (request, call) -> {
          if (!(request instanceof ReplicaCatalogCommand
              || request instanceof CatalogQuery.ReadTopology)) {
            kinds.add(request.getClass());
          }
          return call.get();
        };
    sender.run("INSERT INTO t TABLE t");
    return List.copyOf(kinds);
  }
}
