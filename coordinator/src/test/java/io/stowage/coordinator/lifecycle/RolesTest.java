package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.replay.MembersAgree;
import io.stowage.coordinator.session.ResultPermit;
import io.stowage.model.access.BuiltInUsers;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What roles mean for the features that PostgreSQL lacks, and where Stowage is stricter. Ann owns
 * {@code t}, which Eve may read as a member of finance, which is a member of staff.
 */
@ExtendWith(MembersAgree.class)
class RolesTest extends InMemoryClusterTestBase {
  private static final String DENIED = "42501";
  private static final String COUNT = "SELECT count(*) FROM t";

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    makeT("PARTITIONED BY HASH (k)");
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE ROLE staff NOLOGIN; CREATE ROLE finance NOLOGIN IN ROLE staff");
    admin.run("CREATE USER eve IN ROLE finance; GRANT SELECT ON t TO staff");
    eve = cluster.first().connect("eve");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE finance FROM eve",
        "REVOKE staff FROM finance",
        "ALTER ROLE finance NOINHERIT",
        "DROP ROLE finance",
        "DROP ROLE staff; CREATE ROLE staff; GRANT SELECT ON t TO staff"
      })
  void aLostRoleEndsEveryWayToItsRows(String revocation) {
    client.run("DELETE FROM t WHERE v = 1");
    String past =
        COUNT
            + " FOR VERSION AS OF "
            + client.run("SELECT max(version) FROM system.table_history WHERE row_count = 1000");
    String keyed = "SET job_key = 'k'; " + COUNT;
    assertThat(eve.run(past)).isEqualTo("1000");
    assertThat(eve.run(keyed)).isEqualTo("900");
    ResultPermit open = eve.session().permitForLatestResult();
    open.require();

    admin.message(revocation);

    assertThatThrownBy(open::require).hasMessageContaining("lost a role");
    assertThat(eve.error(COUNT)).startsWith(DENIED);
    assertThat(eve.error(past)).startsWith(DENIED);
    assertThat(eve.error(keyed)).doesNotStartWith("no error");
    assertThat(eve.run("TABLE system.tables")).isEmpty();
    assertThat(eve.run("SELECT 1")).isEqualTo("1");
    eve.session().permitForLatestResult().require();
  }

  @Test
  void aSystemTableInAQueryDoesNotKeepItsResultOpen() {
    eve.run("SELECT count(*) FROM t, system.users");
    ResultPermit open = eve.session().permitForLatestResult();
    assertThat(eve.session().latestJobId()).isEmpty();

    admin.run("REVOKE finance FROM eve");

    assertThatThrownBy(open::require).hasMessageContaining("lost a role");
  }

  @Test
  void aResultEndsWhenTheOwnerOfItsViewLosesARole() {
    admin.run("CREATE USER fay");
    eve.run("CREATE VIEW public.passed_on AS TABLE t; GRANT SELECT ON passed_on TO fay");
    SessionTestClient fay = cluster.first().connect("fay");
    fay.run("TABLE passed_on");
    ResultPermit open = fay.session().permitForLatestResult();
    open.require();

    admin.run("REVOKE finance FROM eve");

    assertThatThrownBy(open::require).hasMessageContaining("lost a role");
  }

  @Test
  void aSessionCannotKeepARoleThatWasRevoked() {
    eve.run("SET ROLE staff; BEGIN; CREATE TABLE own AS TABLE t");
    admin.run("REVOKE finance FROM eve");

    assertThat(eve.error("COMMIT")).matches("(42501|40001) .*");
    assertThat(eve.error(COUNT)).startsWith(DENIED).contains("RESET ROLE");
    assertThat(eve.run("RESET ROLE; SELECT current_user")).isEqualTo("eve");
    assertThat(admin.error("TABLE own")).startsWith("42P01");
  }

  @Test
  void aTransactionMayChangeItsRole() {
    admin.run("ALTER USER eve NOINHERIT");
    eve.message(
        "SET ROLE finance; CREATE TABLE shared AS TABLE t; GRANT INSERT ON shared TO eve; RESET ROLE; INSERT INTO shared VALUES (0, 0); CREATE TABLE own (k int)");
    eve.run("BEGIN; SET LOCAL ROLE staff; RESET ALL; CREATE VIEW seen AS TABLE t; COMMIT");

    assertThat(eve.run("SELECT current_user")).isEqualTo("eve");
    assertThat(
            admin.run(
                "SELECT name, owner, row_count FROM system.tables WHERE name <> 't' ORDER BY 1"))
        .isEqualTo("own|eve|0\nshared|finance|1001");
    assertThat(admin.run("SELECT viewowner FROM pg_views WHERE viewname = 'seen'"))
        .isEqualTo("staff");
    assertThat(eve.run("SET ROLE staff; DISCARD ALL; SELECT current_user")).isEqualTo("eve");
  }

  @Test
  void jobsAndKeysStayThoseOfTheLogin() {
    admin.run("CREATE USER fay IN ROLE finance");
    SessionTestClient fay = cluster.first().connect("fay");
    eve.run("SET ROLE finance; CREATE TABLE log (k int)");
    fay.run("SET ROLE finance");
    String write = "SET job_key = 'k'; INSERT INTO log VALUES (1)";
    eve.run(write);
    eve.run(write);
    fay.run(write);

    assertThat(fay.run("SELECT count(*) FROM log")).isEqualTo("2");
    assertThat(fay.run("SELECT DISTINCT user_name FROM system.jobs")).isEqualTo("fay");
    assertThat(eve.error("RESET ROLE; " + write)).startsWith("22023");
  }

  @Test
  void aSuperuserInARoleHasOnlyItsRights() {
    client.run("CREATE TABLE secret AS TABLE t");
    admin.run("SET ROLE finance");

    assertThat(admin.run("SELECT name FROM system.tables")).isEqualTo("t");
    assertThat(admin.error("TABLE secret")).startsWith(DENIED);
    assertThat(admin.error("CREATE USER other")).startsWith(DENIED);
  }

  @Test
  void aMemberCannotGiveItsRoleAPassword() {
    assertThat(eve.error("SET ROLE finance; ALTER ROLE finance PASSWORD 'mine'"))
        .startsWith(DENIED);
    eve.run("ALTER USER eve PASSWORD 'her own'");
  }

  @Test
  void systemTablesShowWhatTheRoleMaySee() {
    client.run("CREATE TABLE secret AS TABLE t; CREATE SCHEMA s; CREATE TABLE s.u AS TABLE t");
    client.run(
        "GRANT SELECT ON ALL TABLES IN SCHEMA public, s TO eve; GRANT USAGE ON SCHEMA s TO eve");
    String listed = "SELECT DISTINCT name FROM system.table_history ORDER BY 1";
    assertThat(eve.run(listed)).isEqualTo("s.u\nsecret\nt");

    for (SessionTestClient reader : List.of(eve, admin)) {
      assertThat(reader.run("SET ROLE finance; " + listed)).isEqualTo("t");
      assertThat(
              reader.run(
                  "SELECT tablename FROM pg_tables, system.users WHERE schemaname IN ('public', 's') AND name = 'eve'"))
          .isEqualTo("t");
    }
  }

  @Test
  void membersOwnWhatTheirRoleOwns() {
    admin.run("CREATE USER fay IN ROLE finance");
    SessionTestClient fay = cluster.first().connect("fay");
    eve.run("CREATE TABLE shared AS TABLE t; ALTER TABLE shared OWNER TO finance");
    eve.run("SET ROLE finance; CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shared");

    fay.run("CREATE OR REPLACE TABLE shared AS SELECT * FROM t WHERE v = 1");
    fay.run("REFRESH MATERIALIZED VIEW total");
    assertThat(fay.run("TABLE total")).isEqualTo("100");
    fay.run("DROP MATERIALIZED VIEW total; DROP TABLE shared; UNDROP TABLE shared");
    assertThat(fay.run("SELECT owner FROM system.tables WHERE name = 'shared'"))
        .isEqualTo("finance");
    assertThat(admin.error("DROP ROLE finance")).startsWith("2BP01");

    String keyed = "SET job_key = 'k'; SELECT count(*) FROM shared";
    fay.run(keyed);
    fay.run("DROP TABLE shared");
    assertThat(fay.run(keyed)).isEqualTo("100");
    admin.run("REVOKE finance FROM fay");
    assertThat(fay.error(keyed)).doesNotStartWith("no error");
    assertThat(fay.error("UNDROP TABLE shared")).startsWith("42P01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN"})
  void aMemberGivesHerRoleOnlyWhatFitsItsLimit(String begin) {
    eve.run("CREATE TABLE a AS TABLE t; CREATE TABLE b AS TABLE t");
    long bytes = Long.parseLong(eve.run("SELECT bytes FROM system.tables WHERE name = 'a'"));
    admin.run("ALTER ROLE finance SET max_stored_bytes = " + bytes * 3 / 2);

    eve.run(begin + "; ALTER TABLE a OWNER TO finance");
    assertThat(eve.error("ALTER TABLE b OWNER TO finance")).startsWith("53400");
    eve.run("ROLLBACK");
    admin.run("ALTER TABLE a OWNER TO finance; ALTER TABLE b OWNER TO finance");
  }

  @Test
  void theVersionsThatARetentionKeepsAreGivenWithTheirTable() {
    eve.run("CREATE TABLE a AS TABLE t");
    eve.run("ALTER TABLE a SET RETENTION '7 days'");
    eve.run("TRUNCATE a");
    admin.run("ALTER ROLE finance SET max_stored_bytes = 100");

    assertThat(eve.error("ALTER TABLE a OWNER TO finance")).startsWith("53400");
  }

  @ParameterizedTest
  @ValueSource(strings = {"day", "week", "month", "year", "decade", "century", "millennium"})
  void truncatingTheTimeOfAHiddenRowCannotFail(String period) {
    admin.run(
        """
        CREATE TABLE pay (id INT, team INT, since TIMESTAMP);
        INSERT INTO pay VALUES (1, 1, '2020-01-01'), (2, 2, '4714-11-24 BC');
        CREATE TABLE open_teams AS SELECT 1 AS team;
        CREATE VIEW open_pay AS SELECT id, since FROM pay JOIN open_teams USING (team);
        GRANT SELECT ON open_pay TO eve""");

    assertThat(
            eve.run(
                "SELECT count(*) FROM open_pay WHERE id = 2 AND date_trunc('%s', since) IS NULL"
                    .formatted(period)))
        .isEqualTo("0");
  }

  @Test
  void membersHaveThePoolAndTheLimitsOfTheNearestRole() {
    admin.run("CREATE POOL slow WITH (share = 1); CREATE POOL quick WITH (share = 9)");
    admin.run("ALTER ROLE staff SET pool = slow; ALTER ROLE staff SET max_job_keys = 5");
    admin.run("ALTER ROLE staff SET max_stored_bytes = 1; ALTER ROLE finance SET max_job_keys = 7");
    String limits = "SELECT max_job_keys, max_stored_bytes FROM system.users WHERE name = 'eve'";

    assertThat(admin.run(limits)).isEqualTo("7|1");
    assertThat(eve.error("CREATE TABLE big AS TABLE t")).startsWith("53400");
    assertThat(eve.lastJob("pool")).isEqualTo("slow");
    admin.run("ALTER ROLE finance SET pool = quick; ALTER USER eve SET max_stored_bytes = -1");
    eve.run("CREATE TABLE big AS TABLE t");
    assertThat(eve.lastJob("pool")).isEqualTo("quick");
    admin.run("ALTER ROLE finance RESET max_job_keys");
    assertThat(admin.run(limits)).isEqualTo("5|NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE s.made AS TABLE t",
        "CREATE TABLE s.made CLONE t",
        "CREATE VIEW s.made AS TABLE t",
        "CREATE MATERIALIZED VIEW s.made AS TABLE t",
        "ALTER SCHEMA s RENAME TO r; CREATE TABLE r.made AS TABLE t; ALTER SCHEMA r RENAME TO s",
        "CREATE TABLE s.made (k int); DROP TABLE s.made; CREATE TABLE s.made AS TABLE t"
      })
  void defaultPrivilegesReachEveryNewRelation(String creation) {
    client.run("ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO staff");
    client.message(
        "CREATE SCHEMA s; ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO finance");
    client.message(creation);
    client.run("CREATE TABLE elsewhere AS TABLE t");

    assertThat(eve.run("SELECT count(*) FROM s.made")).isEqualTo("1000");
    assertThat(eve.error("TABLE elsewhere")).startsWith(DENIED);
    assertThat(eve.run("SELECT defaclobjtype, defaclacl FROM pg_default_acl ORDER BY 1"))
        .isEqualTo("n|{ann=UC/ann,staff=U/ann}\nr|{finance=r/ann}");
  }

  @Test
  void aNewFunctionCanBeClosedToPublic() {
    client.run("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC");
    client.run("CREATE FUNCTION closed() RETURNS int RETURN 1");
    client.run("ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT ALL ON FUNCTIONS TO staff");
    client.run("CREATE FUNCTION shared() RETURNS int RETURN 2");

    assertThat(eve.error("SELECT closed()")).startsWith(DENIED);
    assertThat(eve.run("SELECT shared()")).isEqualTo("2");
    assertThat(eve.run("SELECT defaclacl FROM pg_default_acl ORDER BY defaclnamespace"))
        .isEqualTo("{ann=X/ann}\n{staff=X/ann}");
  }

  @Test
  void aNewRoleOfAnOldNameGetsNothing() {
    client.run("ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO finance");
    admin.run("DROP ROLE finance; CREATE ROLE finance ROLE ann");
    client.run("CREATE TABLE later AS TABLE t");

    assertThat(admin.run("SELECT count(*) FROM system.grants WHERE grantee = 'finance'"))
        .isEqualTo("0");
    assertThat(eve.error("SET ROLE finance")).startsWith(DENIED);
    assertThat(eve.error("SET ROLE nobody")).startsWith("22023");
    assertThat(admin.error("CREATE ROLE half IN ROLE staff, nobody")).startsWith("42704");
    assertThat(admin.error("GRANT admin TO eve")).startsWith("42939");
    assertThat(admin.run("SELECT count(*) FROM pg_roles WHERE rolname = 'half'")).isEqualTo("0");
  }
}
