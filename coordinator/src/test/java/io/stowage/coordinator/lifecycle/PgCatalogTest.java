package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.sql.bind.ParameterValue;
import io.stowage.sql.pgcatalog.SessionDirectory;
import io.stowage.sql.pgtype.PgBaseType;
import io.stowage.sql.statement.StatementParser;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ann owns {@code t}, and Eve starts with no right to it. */
class PgCatalogTest extends InMemoryClusterTestBase {
  private static final String THREE_ROWS =
      """
      WITH a AS (
        SELECT i, (i / 10.0)::real AS r, (i / 4.0)::numeric(5,2) AS n, 'ab' || i AS t
        FROM pg_namespace, generate_series(1, 3) i WHERE nspname = 'public')
      """;

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    makeT("PARTITIONED BY RANGE (k) BOUNDS (123)");
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve PASSWORD 'secret'");
    eve = cluster.first().connect("eve");
  }

  @Test
  void aTableShowsOnlyToThoseWithAPrivilegeOnIt() {
    client.run("COMMENT ON TABLE t IS 'secret'");
    String oid = client.run("SELECT 't'::regclass::oid");
    List<String> counts =
        Stream.of(
                "pg_class WHERE relname = 't'",
                "pg_tables",
                "pg_tables, system.users WHERE name = 'ann'",
                "pg_description",
                "pg_attribute WHERE attname = 'k' AND attrelid = " + oid,
                "information_schema.tables WHERE table_name = 't'",
                "information_schema.columns WHERE table_name = 't' AND column_name = 'k'",
                "information_schema.table_privileges WHERE grantee = 'ann' AND privilege_type = 'SELECT'",
                "pg_tablespace WHERE pg_table_size(%s) > 0".formatted(oid),
                "pg_tablespace WHERE pg_database_size('stowage') > 0",
                "pg_tablespace WHERE %s::regclass::text = 't'".formatted(oid),
                "pg_tablespace WHERE to_regclass('t') IS NOT NULL")
            .map("SELECT count(*) FROM "::concat)
            .toList();
    assertThat(counts).allSatisfy(sql -> assertThat(eve.run(sql)).as(sql).isEqualTo("0"));
    client.run("GRANT INSERT ON t TO eve");
    assertThat(counts).allSatisfy(sql -> assertThat(eve.run(sql)).as(sql).isEqualTo("1"));
  }

  /** Each answer is PostgreSQL's. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM a WHERE r = 0.1 => 0
          SELECT count(*) FROM a JOIN (SELECT 0.1 AS r) b USING (r) => 0
          SELECT count(*) FROM a WHERE (0 * -r)::real = '0' => 3
          SELECT count(*) FROM a WHERE (i || '.0')::jsonb = '1' => 1
          SELECT count(DISTINCT (i - 2) * 0::float8) FROM a => 1
          SELECT count(*) FROM a WHERE n = '0.254' OR n IN ('0.504', '10000') => 0
          SELECT count(*) FROM a WHERE n = ANY ('{0.254,0.5}') => 1
          SELECT count(*) FROM a WHERE t::varchar(2) = ANY ('{ab1}') => 0
          SELECT max(coalesce(nullif(n, 0.25), '1.234')) = 1.234 FROM a => t
          SELECT (ARRAY[n] || '{1.234}')[2] = 1.234 FROM a WHERE i = 1 => t
          SELECT count(array_position(ARRAY[i], 1.4)), max(array_position(ARRAY[NULL, i], 2.0)) FROM a => 0|2
          SELECT sum(i::bigint) / 4 = 1.5, sum(r) = '0.6' FROM a => t|t
          SELECT nullif(i, 1.0) / 2 = 1.5 FROM a WHERE i = 3 => t
          SELECT DISTINCT rank() OVER (ORDER BY ('a' || repeat(' ', i))::bpchar) FROM a => 1
          SELECT (i / 4)::int, count(*) FROM a GROUP BY CAST(i / 4 AS integer) => 0|3
          SELECT i <> 4, upper("t") > '' FROM a GROUP BY i != 4, upper(A.T) > '' => t|t
          SELECT i FROM a WHERE i = 1 GROUP BY i::int => 1
          SELECT * FROM (SELECT 7 AS i, i FROM a WHERE i = 1) b GROUP BY 1, 2 => 7|1
          SELECT generate_series(6, sum(i::bigint)) FROM a => 6
          SELECT i FROM a JOIN (SELECT 1::bigint AS i) b USING (i) GROUP BY b.i => 1
          SELECT i FROM a FULL JOIN (SELECT 7 AS i) b USING (i) WHERE i = 7 GROUP BY a.i, b.i => 7
          SELECT (i + 1) * i FROM a WHERE i = 1 GROUP BY i + 1, (i + 1) * i => 2
          SELECT x.i + 1 FROM a x JOIN a y USING (i) WHERE i = 1 GROUP BY i + 1 => 2
          SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 1 GROUP BY attrelid, attnum => k
          """)
  void aQueryOfTheCatalogsComparesAndGroupsAsAJobDoes(String query, String answer) {
    assertThat(client.run(THREE_ROWS + query)).isEqualTo(answer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT y.i + 1, count(*) FROM a x, a y GROUP BY x.i + 1 => 42803
          SELECT t ~ 'A' FROM a GROUP BY t ~ 'a' => 42803
          SELECT t BETWEEN 'A' AND 'b' FROM a GROUP BY t BETWEEN 'a' AND 'b' => 42803
          SELECT i FROM (SELECT 1 AS oid, i FROM a) b GROUP BY oid => 42803
          SELECT * FROM (SELECT 1 AS i, i FROM a) b GROUP BY 1 => 42803
          SELECT i, count(*) FROM a LEFT JOIN (SELECT 1 AS i) b USING (i) GROUP BY b.i => 42803
          SELECT unnest(ARRAY[i, 1]) AS u, count(*) FROM a GROUP BY u => 0A000
          SELECT generate_series(0.5, i) FROM a => 0A000
          SELECT CASE WHEN i = 1 THEN generate_series(1, 3) END FROM a => 0A000
          SELECT coalesce(i, unnest(ARRAY[1, 2])) FROM a => 0A000
          SELECT string_agg(t::bytea, ',') FROM a => 0A000
          """)
  void aQueryOfTheCatalogsIsRefusedRatherThanAnsweredWrongly(String query, String state) {
    assertThat(client.error(THREE_ROWS + query)).startsWith(state);
  }

  @Test
  void viewsAndTemporaryTablesShowOnlyToTheirUsersAndSessions() {
    client.run("CREATE VIEW v AS SELECT k FROM t WHERE k = 42");
    client.run("CREATE TEMPORARY TABLE mine (n INTEGER)");
    String names =
        "SELECT string_agg(relname, ' ' ORDER BY relname) || '.' FROM pg_class WHERE relname IN ('t', 'v', 'mine', 'pg_am')";
    assertThat(client.run(names)).isEqualTo("mine pg_am t v.");
    assertThat(cluster.connect().run(names)).isEqualTo("pg_am t v.");
    assertThat(admin.run(names)).isEqualTo("pg_am t v.");
    assertThat(eve.run(names)).isEqualTo("pg_am.");
    client.run("GRANT SELECT ON v TO eve");
    assertThat(eve.run(names)).isEqualTo("pg_am v.");
    assertThat(eve.run("SELECT pg_get_viewdef('v')")).contains("k = 42");
    assertThat(eve.run("SELECT count(*) FROM pg_depend WHERE deptype = 'n'")).isEqualTo("0");
  }

  @Test
  void rangeBoundsShowOnlyToReadersAndPasswordsToNobody() {
    String options = "SELECT reloptions FROM pg_class WHERE relname = 't'";
    client.run("GRANT INSERT ON t TO eve");
    assertThat(eve.run(options)).contains("RANGE").doesNotContain("123");
    client.run("GRANT SELECT ON t TO eve");
    assertThat(eve.run(options)).contains("123");
    assertThat(admin.run("SELECT DISTINCT rolpassword FROM pg_roles")).isEqualTo("********");
  }

  @Test
  void aDroppedUserCanListNothing() {
    admin.run("DROP USER eve");
    for (String table : List.of("pg_class", "pg_roles", "pg_namespace", "pg_stat_activity")) {
      assertThat(eve.error("TABLE " + table)).contains("eve");
    }
    assertThatThrownBy(eve.session().permitForLatestResult()::require).hasMessageContaining("eve");
  }

  @Test
  void onlyASuperuserSignalsAnotherUsersSession() {
    List<Integer> signalled = new ArrayList<>();
    SessionDirectory directory =
        new SessionDirectory() {
          @Override
          public int ownProcessId() {
            return 1;
          }

          @Override
          public Map<Integer, String> users() {
            return Map.of(1, "eve", 2, "ann");
          }

          @Override
          public boolean signal(int processId, boolean terminate) {
            return signalled.add(processId);
          }
        };
    eve.session().join(directory);
    assertThat(eve.error("SELECT pg_terminate_backend(2)")).startsWith("42501");
    assertThat(
            eve.error("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'ann'"))
        .startsWith("42501");
    eve.run("SELECT pg_cancel_backend(pg_backend_pid()), pg_cancel_backend(3)");
    admin.run("ALTER USER eve SUPERUSER");
    eve.run("SELECT pg_terminate_backend(2)");
    assertThat(signalled).containsExactly(1, 2);
  }

  @Test
  void aCatalogQueryIsNoJobAndNeedsNoWorker() {
    cluster.engine().workers().forEach(cluster::killAndDeclareDead);
    long jobs = cluster.catalog().allJobs().count();
    client.run("SET job_key = 'later'");
    assertThat(
            client.run(
                "SELECT count(*) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname = 't'"))
        .isEqualTo("2");
    assertThat(client.run("SELECT version()")).startsWith("PostgreSQL 16");
    assertThat(client.error("SELECT nothing FROM pg_class")).startsWith("42703");
    assertThat(cluster.catalog().allJobs()).hasSize((int) jobs);
    assertThat(client.run("SHOW job_key")).isEqualTo("later");
  }

  @Test
  void aViewOfTheCatalogsShowsWhatItsReaderMaySee() {
    client.run("CREATE VIEW names AS SELECT tablename FROM pg_catalog.pg_tables");
    client.run("GRANT SELECT ON names TO eve");
    assertThat(client.run("SELECT count(*) FROM names")).isEqualTo("1");
    assertThat(eve.run("SELECT count(*) FROM names")).isEqualTo("0");
  }

  @Test
  void wrongTypesAndNamesAreOrdinaryErrors() {
    assertThat(client.error("SELECT oid::oid[] FROM pg_am")).startsWith("42846");
    assertThat(client.error("SELECT bool_or(oid) FROM pg_am")).startsWith("42804");
    assertThat(client.error("CREATE TABLE pg_tables (n INTEGER)")).startsWith("42939");
    assertThat(client.error("DROP TABLE pg_tables")).startsWith("42501");
    assertThat(client.error("SELECT 'a b'::regclass")).startsWith("42P01");
    assertThat(client.run("SELECT version(), INTERVAL '1 day'")).endsWith("1 day");
    assertThat(client.error("SELECT * FROM pg_stat_activity, t")).startsWith("0A000");
  }

  @Test
  void nothingCanTakeTheNameOfARelationOfTheCatalogs() {
    client.run(
        """
        CREATE TABLE kept AS SELECT 1 AS n; CREATE VIEW shown AS SELECT n FROM kept;
        CREATE SCHEMA other; CREATE TABLE other.pg_tables AS SELECT 2 AS n""");

    for (String refused :
        List.of(
            "ALTER TABLE kept RENAME TO pg_tables",
            "ALTER VIEW shown RENAME TO pg_views",
            "ALTER TABLE other.pg_tables SET SCHEMA public",
            "ALTER TABLE kept SET SCHEMA pg_catalog",
            "ALTER TABLE kept SET SCHEMA information_schema",
            "CREATE VIEW pg_tables AS SELECT 1",
            "CREATE OR REPLACE VIEW public.pg_class AS SELECT 1")) {
      assertThat(client.error(refused)).as(refused).startsWith("42939");
    }
    assertThat(client.run("SELECT * FROM kept, shown, other.pg_tables")).isEqualTo("1|1|2");
  }

  @Test
  void everyRelationCanBeRead() {
    client.run("CREATE TABLE defaults (n INTEGER DEFAULT 1)");
    String names =
        "SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname <> 'system'";
    assertThat(client.run(names).lines())
        .hasSizeGreaterThan(50)
        .allSatisfy(name -> client.run("TABLE " + name));
  }

  @Test
  void aQueryThatKeepsTooMuchOrNeverEndsIsStopped() {
    for (String sql :
        List.of(
            "SELECT * FROM pg_attribute a, pg_attribute b, pg_attribute c",
            "WITH RECURSIVE r (n) AS (SELECT oid FROM pg_am UNION ALL SELECT n FROM r) TABLE r",
            "WITH RECURSIVE r (a) AS (SELECT ARRAY[amname] FROM pg_am UNION ALL SELECT a || a FROM r) TABLE r",
            "SELECT count(*) FROM pg_am, generate_series(1, 2000000000)")) {
      assertThat(eve.error(sql)).as(sql).startsWith("54000");
    }
    eve.run("SET statement_timeout = 1");
    assertThat(
            eve.error(
                "SELECT 1 FROM pg_attribute a, pg_attribute b, pg_attribute c WHERE c.attnum < 0"))
        .startsWith("57014");
  }

  @Test
  void resetGoesBackToWhatTheClientSentAtLogin() {
    client.session().set("planner", "naive");
    assertThat(client.run("SET planner = blind; RESET ALL; SHOW planner")).endsWith("naive");
    assertThat(client.run("SET planner = blind; DISCARD ALL; SHOW planner")).endsWith("naive");
  }

  @Test
  void anArrayParameterIsPlannedAsAListAndSurvivesItsCoordinator() {
    String sql = "SELECT count(*) FROM t WHERE k = ANY ($1)";
    var array = new ParameterValue.TypedArray(PgBaseType.NUMERIC.array(), "{1,2.0,2.5,NULL}");
    assertThat(client.run(sql, array)).isEqualTo("2");
    assertThat(client.run("EXPLAIN " + sql, new ParameterValue.Untyped(Optional.of("{1,2}"))))
        .isEqualTo(client.run("EXPLAIN SELECT count(*) FROM t WHERE k IN (1, 2)"));
    StatementRequest request =
        new StatementRequest(
            JobSettings.defaultsFor(UserIdentity.ADMIN),
            StatementParser.parseOne(sql),
            List.of(array, new ParameterValue.Padded("a= ")),
            Duration.ZERO);
    assertThat(
            JobSubmissionCodec.requestOf(
                    JobSubmissionCodec.of(request, cluster.first().view.self()))
                .parameters())
        .containsExactly(array, new ParameterValue.Padded("a= "));
  }

  @Test
  void theVectorsOfAnIndexStartAtZeroAndAreWrittenWithSpaces() {
    client.run("CREATE TABLE keyed (a int, b int, c int, PRIMARY KEY (c, a))");

    assertThat(
            client.run(
                "SELECT indkey, indoption::varchar, indkey[0], indkey[1], indkey[2], array_lower(indkey, 1), array_upper(indkey, 1), array_length(indkey, 1), 3 = ANY (indkey), array_to_string(indkey, '+') FROM pg_index"))
        .isEqualTo("3 1|0 0|3|1|NULL|0|1|2|t|3+1");
  }

  @Test
  void psqlOdbcGetsTheTypesAndNamesThatItReliesOn() {
    client.run("CREATE FUNCTION fee(kg int, zone int) RETURNS int RETURN kg * zone");
    var query =
        client.session().parse("SELECT indkey, proargtypes FROM pg_index, pg_proc").getFirst();

    assertThat(client.session().describe(query, List.of()).result().orElseThrow())
        .extracting(column -> column.type().oid())
        .containsExactly(22, 30);
    assertThat(client.run("SELECT proargtypes, proargnames FROM pg_proc"))
        .isEqualTo("23 23|{kg,zone}");
    String mayCall = "SELECT count(*) FROM pg_proc WHERE has_function_privilege(oid, 'EXECUTE')";
    assertThat(eve.run(mayCall)).isEqualTo("1");
    client.run("REVOKE EXECUTE ON FUNCTION fee FROM PUBLIC");
    assertThat(eve.run(mayCall)).isEqualTo("0");
  }

  @Test
  void bracketsAfterASliceAreNotTakenForAnElement() {
    assertThat(client.error("SELECT (ARRAY[1, 2, 3])[2:][1]")).startsWith("0A000");
    assertThat(client.run("SELECT ((ARRAY[1, 2, 3])[2:])[1]")).isEqualTo("2");
  }
}
