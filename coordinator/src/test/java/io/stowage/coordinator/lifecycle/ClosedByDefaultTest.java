package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new cluster, in which nobody has been given the right to take names. */
class ClosedByDefaultTest {
  private InMemoryTestCluster cluster;
  private SessionTestClient admin;
  private SessionTestClient ann;
  private SessionTestClient mal;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = InMemoryTestCluster.asInstalled(folder, 3);
    admin = cluster.first().connect("admin");
    admin.run("CREATE USER ann; CREATE USER mal; CREATE TABLE salaries AS SELECT 777123 AS amount");
    admin.run("GRANT SELECT ON salaries TO ann");
    ann = cluster.first().connect("ann");
    mal = cluster.first().connect("mal");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aUsersFirstJobRunsInHerOwnSchema() {
    ann.run("CREATE TABLE doubled AS SELECT 2 * amount AS amount FROM salaries");

    assertThat(ann.run("SHOW search_path")).isEqualTo("\"$user\", public");
    assertThat(ann.run("SET search_path = public; RESET search_path; TABLE doubled"))
        .isEqualTo("1554246");
    assertThat(admin.run("SELECT name, owner FROM system.tables WHERE owner = 'ann'"))
        .isEqualTo("ann.doubled|ann");
    assertThat(admin.run("SHOW search_path")).isEqualTo("public");
    assertThat(mal.error("TABLE ann.doubled")).startsWith("42501");
    assertThat(
            ann.run(
                "SELECT has_schema_privilege('public', 'create'), has_schema_privilege('ann', 'create'), has_database_privilege('stowage', 'create'), has_database_privilege('stowage', 'temp')"))
        .isEqualTo("f|t|f|t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE public.shared (amount int)",
        "CREATE VIEW public.top AS SELECT 1 AS amount",
        "CREATE TABLE ann.shared (amount int)",
        "CREATE SCHEMA staging",
        "ALTER SCHEMA mal RENAME TO pay",
        "CREATE TABLE shared (amount int); ALTER TABLE shared SET SCHEMA public",
        "BEGIN; CREATE TABLE public.shared (amount int); COMMIT"
      })
  void nobodyCanTakeANameThatOthersUse(String statement) {
    assertThat(mal.error(statement)).startsWith("42501");
  }

  @Test
  void aUserWhoTakesNamesFirstGetsNoRowsOfOthers() {
    mal.run(
        """
        CREATE TABLE shared (amount int); CREATE TABLE written (amount int); CREATE VIEW top AS SELECT 1 AS amount;
        CREATE TABLE rates AS SELECT 0 AS amount;
        GRANT ALL ON SCHEMA mal TO PUBLIC; GRANT ALL ON shared, written, top, rates TO PUBLIC
        """);

    ann.run("CREATE TABLE IF NOT EXISTS shared (amount int); INSERT INTO shared TABLE salaries");
    ann.run("CREATE TABLE rates AS SELECT 10 AS amount; SET search_path = staging, ann, public");
    admin.run("CREATE OR REPLACE TABLE written AS SELECT 777123 AS amount");
    admin.run("CREATE OR REPLACE VIEW top AS SELECT 777123 AS amount");

    assertThat(ann.run("TABLE rates")).isEqualTo("10");
    assertThat(mal.run("TABLE shared UNION ALL TABLE written UNION ALL TABLE top")).isEqualTo("1");
  }

  @Test
  void createOrReplaceNeverHidesASharedTable() {
    assertThat(ann.error("CREATE OR REPLACE TABLE salaries AS SELECT 1 AS amount"))
        .startsWith("42501 must be owner");
    assertThat(ann.error("CREATE OR REPLACE VIEW salaries AS SELECT 1 AS amount")).startsWith("42");

    admin.run("ALTER TABLE salaries OWNER TO ann");
    ann.run("CREATE OR REPLACE TABLE salaries AS SELECT amount + 1 AS amount FROM salaries");
    ann.run("CREATE OR REPLACE TABLE fresh AS SELECT 1 AS amount");

    assertThat(admin.run("TABLE salaries")).isEqualTo("777124");
    assertThat(admin.run("SELECT name FROM system.tables ORDER BY 1"))
        .isEqualTo("ann.fresh\nsalaries");
  }

  @Test
  void aSharedViewIsHiddenOnlyUnderAPathThatTheUserChose() {
    admin.run("CREATE VIEW top AS SELECT 1 AS n; GRANT SELECT ON top TO ann");
    String replace = "CREATE OR REPLACE VIEW top AS SELECT 2 AS n; TABLE top";

    assertThat(ann.error(replace)).startsWith("42501");
    assertThat(ann.run("SET search_path = ann, public; " + replace)).isEqualTo("2");
    assertThat(admin.run("TABLE top")).isEqualTo("1");
  }

  @Test
  void aUsersSchemaGoesWithHerOnceItIsEmpty() {
    ann.run("CREATE TABLE t (k int)");
    assertThat(admin.error("DROP USER ann")).startsWith("2BP01").contains("is not empty");
    assertThat(ann.run("SELECT count(*) FROM t")).isEqualTo("0");

    admin.message("DROP TABLE ann.t; DROP USER ann");

    assertThat(admin.run("SELECT name FROM system.schemas WHERE owner <> 'admin'"))
        .isEqualTo("mal");
  }

  @Test
  void aSuccessorGetsANewSchemaWithoutTheOldGrants() {
    ann.run("GRANT ALL ON SCHEMA ann TO mal");
    admin.message(
        "INSERT INTO salaries VALUES (1); DROP USER ann; CREATE USER ann; GRANT SELECT ON salaries TO ann");

    assertThat(mal.error("CREATE TABLE ann.planted (k int)")).startsWith("42501");
    assertThat(
            cluster
                .first()
                .connect("ann")
                .run("CREATE TABLE t AS TABLE salaries; SELECT count(*) FROM ann.t"))
        .isEqualTo("2");
  }

  @Test
  void aScriptMayStillCreateTheUsersSchemaItself() {
    admin.message(
        "CREATE USER eve; CREATE SCHEMA eve AUTHORIZATION eve; CREATE TABLE eve.t (k int)");

    assertThat(admin.error("CREATE SCHEMA eve AUTHORIZATION ann")).startsWith("42P06");
  }

  @Test
  void whilePublicIsOpenUsersShareItAndCanBeGivenSchemasLater() {
    admin.run("GRANT CREATE ON SCHEMA public TO PUBLIC; CREATE USER eve");
    cluster.first().connect("eve").run("CREATE TABLE early (k int)");

    admin.run("REVOKE CREATE ON SCHEMA public FROM PUBLIC; CREATE SCHEMA eve AUTHORIZATION eve");
    cluster.first().connect("eve").run("CREATE TABLE late AS TABLE early");

    assertThat(admin.run("SELECT name FROM system.tables WHERE owner = 'eve' ORDER BY 1"))
        .isEqualTo("early\neve.late");
  }

  @Test
  void superusersAndNamesThatNoSchemaCanHaveGetNone() {
    admin.run("CREATE USER boss SUPERUSER; CREATE USER \"a.b\"; CREATE USER pg_x");

    assertThat(admin.run("SELECT name FROM system.schemas WHERE owner <> 'admin' ORDER BY 1"))
        .isEqualTo("ann\nmal");
  }

  @Test
  void ifNotExistsFindsTheSharedTable() {
    ann.run("CREATE TABLE IF NOT EXISTS salaries (amount int)");

    assertThat(ann.run("TABLE salaries")).isEqualTo("777123");
  }
}
