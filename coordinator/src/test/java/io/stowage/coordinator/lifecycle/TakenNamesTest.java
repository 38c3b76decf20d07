package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.BuiltInUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Eve takes the names that others are going to use. */
class TakenNamesTest extends InMemoryClusterTestBase {
  private static final String CLOSE =
      "REVOKE CREATE ON SCHEMA public FROM PUBLIC; REVOKE CREATE ON DATABASE stowage FROM PUBLIC";

  private SessionTestClient admin;
  private SessionTestClient eve;

  @BeforeEach
  void meetEve() {
    admin = cluster.first().connect(BuiltInUsers.ADMIN);
    admin.run("CREATE USER eve");
    eve = cluster.first().connect("eve");
  }

  @Test
  void aSuperusersCreateGivesHerNoClosedRowsUntilHerNameIsConfirmed() {
    admin.run(
        """
        CREATE TABLE salaries AS SELECT 777 AS amount, 'admin' AS who;
        CREATE VIEW mine AS SELECT amount FROM salaries WHERE who = current_user;
        CREATE VIEW texts AS SELECT sql_text FROM system.jobs; GRANT SELECT ON mine, texts TO eve""");
    eve.run("CREATE TABLE pay_run (amount INT); ALTER TABLE pay_run OWNER TO eve");
    List<String> jobs =
        List.of(
            "CREATE OR REPLACE TABLE pay_run AS TABLE mine",
            "CREATE OR REPLACE TABLE pay_run AS TABLE texts",
            "CREATE OR REPLACE TABLE pay_run AS SELECT * FROM salaries LIMIT 0",
            "CREATE OR REPLACE TABLE pay_run AS SELECT * FROM salaries WHERE false",
            "CREATE OR REPLACE TABLE pay_run AS WITH s AS (TABLE salaries) SELECT 1 FROM s a, s b",
            "CREATE OR REPLACE TABLE pay_run AS SELECT length(definition) AS amount FROM pg_views",
            "CREATE OR REPLACE TABLE pay_run AS SELECT (SELECT amount FROM salaries) AS amount",
            "CREATE OR REPLACE TABLE pay_run AS SELECT count(*) AS n FROM information_schema.views",
            "CREATE TABLE IF NOT EXISTS pay_run (amount INT); INSERT INTO pay_run TABLE mine",
            "CREATE TABLE IF NOT EXISTS pay_run AS TABLE salaries");
    assertThat(jobs)
        .allSatisfy(job -> assertThat(admin.error(job)).startsWith("42501").contains("to \"eve\""));
    assertThat(admin.error("CREATE TABLE pay_run (k INT)")).startsWith("42P07");
    assertThat(eve.run("TABLE pay_run")).isEmpty();
    admin.run("INSERT INTO pay_run VALUES (1)");

    admin.run("ALTER TABLE pay_run OWNER TO eve");
    jobs.forEach(admin::run);
    assertThat(eve.run("TABLE pay_run")).contains("777");
  }

  @Test
  void norDoHisLaterStatementsFillATableThatHeHasReplaced() {
    eve.run("CREATE TABLE pay_run (amount INT)");
    admin.run("CREATE OR REPLACE TABLE pay_run AS SELECT 0 AS amount");
    takesConfirmationToFill("pay_run");

    eve.run("DROP TABLE pay_run; CREATE TABLE pay_run AS SELECT 0 AS amount");
    takesConfirmationToFill("pay_run");
  }

  @Test
  void norOneThatSheHasPutInPlaceOfHisInHerSchema() {
    eve.run("CREATE SCHEMA pay");
    admin.run("CREATE SCHEMA IF NOT EXISTS pay; CREATE TABLE pay.run (amount INT)");
    admin.run("CREATE TABLE draft (amount INT); ALTER TABLE draft SET SCHEMA pay");
    eve.run(
        """
        ALTER SCHEMA pay RENAME TO old; DROP SCHEMA old CASCADE; CREATE SCHEMA pay;
        CREATE TABLE pay.run AS SELECT 0 AS amount; CREATE TABLE pay.draft AS TABLE pay.run""");
    takesConfirmationToFill("pay.run");
    takesConfirmationToFill("pay.draft");
  }

  @Test
  void norIfTheSchemaBecameHersAfterHeHadMadeTheTable() {
    admin.run(
        "CREATE SCHEMA pay; CREATE TABLE pay.run (amount INT); ALTER SCHEMA pay OWNER TO eve");
    eve.run(
        """
        BEGIN; DROP SCHEMA pay CASCADE; CREATE SCHEMA pay;
        CREATE TABLE pay.run AS SELECT 0 AS amount; COMMIT""");
    takesConfirmationToFill("pay.run");
  }

  @Test
  void norOneThatSheHadOnlyRenamedWhenHeReplacedIt() {
    eve.run("CREATE SCHEMA draft");
    admin.run("CREATE TABLE draft.run (amount INT)");
    eve.run("ALTER SCHEMA draft RENAME TO pay");
    admin.run("CREATE OR REPLACE TABLE pay.run (amount INT)");
    eve.run("DROP SCHEMA pay CASCADE; CREATE SCHEMA pay");
    eve.run("CREATE TABLE pay.run AS SELECT 0 AS amount");
    takesConfirmationToFill("pay.run");
  }

  @Test
  void aSuperuserFillsHerTableIfHeHimselfGaveItsNameUp() {
    eve.run("CREATE SCHEMA own");
    admin.run("CREATE TABLE pay AS SELECT 777 AS amount");
    admin.run("BEGIN; CREATE TABLE own.pay (amount INT); ROLLBACK");
    admin.run("CREATE TABLE own.pay (amount INT)");
    admin.run("DROP TABLE own.pay");
    eve.run("CREATE TABLE own.pay (amount INT)");
    admin.run("INSERT INTO own.pay TABLE pay");
    assertThat(eve.run("TABLE own.pay")).isEqualTo("777");
  }

  private void takesConfirmationToFill(String table) {
    admin.run("CREATE OR REPLACE TABLE salaries AS SELECT 777 AS amount");
    List<String> jobs =
        Stream.of(
                "INSERT INTO %s TABLE salaries",
                "EXPLAIN ANALYZE INSERT INTO %s TABLE salaries",
                "UPDATE %s SET amount = (TABLE salaries)",
                "MERGE INTO %s USING salaries s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.amount)")
            .map(job -> job.formatted(table))
            .toList();
    assertThat(jobs)
        .allSatisfy(job -> assertThat(admin.error(job)).startsWith("42501").contains("to \"eve\""));
    assertThatThrownBy(() -> admin.copy("COPY %s FROM STDIN".formatted(table), "777\n"))
        .hasMessageContaining("belongs to \"eve\"");
    admin.run("INSERT INTO %1$s TABLE %1$s; DELETE FROM %1$s WHERE amount = 1".formatted(table));
    assertThat(eve.run("SELECT max(amount) FROM " + table)).isEqualTo("0");

    admin.run("ALTER TABLE %s OWNER TO eve".formatted(table));
    jobs.forEach(admin::run);
  }

  @Test
  void aSuperuserFillsHerTableIfHeNeverMadeOneOfThatName() {
    eve.run("CREATE SCHEMA own; CREATE TABLE own.pay (amount INT)");
    admin.run("CREATE TABLE pay AS SELECT 777 AS amount; INSERT INTO own.pay TABLE pay");
    assertThat(eve.run("TABLE own.pay")).isEqualTo("777");
  }

  @Test
  void herViewThatASuperuserReplacesIsStillReadWithHerRights() {
    admin.run("CREATE TABLE salaries AS SELECT 777 AS amount");
    eve.run("CREATE VIEW top AS SELECT 1 AS amount; CREATE VIEW above AS TABLE top");
    admin.run("CREATE OR REPLACE VIEW top AS TABLE salaries");
    assertThat(List.of("TABLE top", "TABLE above", "CREATE TABLE loot AS TABLE top"))
        .allSatisfy(sql -> assertThat(eve.error(sql)).startsWith("42501"));

    admin.run(
        "CREATE OR REPLACE VIEW top AS SELECT count(*)::int AS amount FROM system.jobs WHERE user_name = 'admin'");
    assertThat(eve.run("TABLE top")).isEqualTo("0");
  }

  @Test
  void norDoesSheGainByTakingItWhileTheJobRuns() {
    admin.run("CREATE TABLE salaries AS SELECT 777 AS amount");
    cluster
        .first()
        .before(JobCatalogCommand.Commit.class, () -> eve.run("CREATE TABLE pay_run (k INT)"));
    assertThat(admin.error("CREATE OR REPLACE TABLE pay_run AS TABLE salaries"))
        .startsWith("42501");
    assertThat(eve.run("TABLE pay_run")).isEmpty();
  }

  @Test
  void usersShareWhatOneOfThemMade() {
    String setUp = "CREATE SCHEMA IF NOT EXISTS team; CREATE TABLE IF NOT EXISTS team.log (k INT)";
    eve.run(setUp + "; GRANT ALL ON SCHEMA team TO ann; GRANT ALL ON team.log TO ann");
    admin.run("CREATE TABLE log (k INT)");
    client.run(setUp);
    client.run("SET search_path = team, public");
    client.run("INSERT INTO log VALUES (1)");
    assertThat(eve.run("TABLE team.log")).isEqualTo("1");

    eve.run("CREATE TABLE day AS SELECT 2 AS k; CREATE TABLE team.day (k INT)");
    admin.run("SET search_path = public, team");
    assertThat(admin.run("TABLE day")).isEqualTo("2");
  }

  @Test
  void aSuperuserCanRunHerNightAgain(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("day.csv"), "k\n1\n");
    admin.run("CREATE LOCATION days '%s'".formatted(folder.toRealPath()));
    admin.run("GRANT SELECT ON LOCATION days TO eve");
    admin.run("CREATE TABLE rates AS SELECT 10 AS cents; GRANT SELECT ON rates TO eve");
    List<String> night =
        List.of(
            "CREATE SCHEMA IF NOT EXISTS night",
            "CREATE OR REPLACE TABLE night.day AS SELECT * FROM read_csv('%s/day.csv')"
                .formatted(folder.toRealPath()),
            "CREATE OR REPLACE VIEW priced AS SELECT * FROM night.day, rates",
            "EXPLAIN ANALYZE CREATE OR REPLACE TABLE total AS SELECT sum(cents) AS cents FROM priced",
            "BEGIN; CREATE OR REPLACE TABLE total AS SELECT cents + 1 AS cents FROM total; COMMIT");
    for (SessionTestClient runner : List.of(eve, admin, eve, admin)) {
      night.forEach(runner::run);
      assertThat(eve.run("TABLE total")).isEqualTo("11");
    }
    assertThat(admin.error("CREATE OR REPLACE TABLE total (k INT)")).startsWith("42501");
  }

  @Test
  void aRenameTakesANameToo() {
    admin.run("CREATE TABLE gift (k INT); ALTER TABLE gift OWNER TO eve");
    eve.run("BEGIN; ALTER TABLE gift RENAME TO pay_run; COMMIT");
    assertThat(admin.error("CREATE TABLE IF NOT EXISTS pay_run (k INT)")).startsWith("42501");
  }

  @Test
  void norIsHerTableReplacedByOneWithRowsFromElsewhere(@TempDir Path folder) throws IOException {
    admin.run("CREATE TABLE salaries AS SELECT 777 AS amount");
    eve.run("CREATE TABLE pay_run (amount INT)");
    List<String> jobs =
        List.of(
            "CREATE OR REPLACE TABLE pay_run (amount INT); INSERT INTO pay_run TABLE salaries",
            "CREATE OR REPLACE TABLE pay_run AS SELECT sql_text FROM system.jobs",
            "EXPLAIN ANALYZE CREATE OR REPLACE TABLE pay_run AS SELECT sql_text FROM system.jobs");
    assertThat(jobs)
        .allSatisfy(
            job -> assertThat(admin.error(job)).startsWith("42501").contains("belongs to \"eve\""));
    assertThatThrownBy(
            () -> admin.copy("CREATE OR REPLACE TABLE pay_run (amount INT) FROM STDIN", "777\n"))
        .hasMessageContaining("belongs to \"eve\"");
    Files.writeString(folder.resolve("pay.csv"), "amount\n777\n");
    admin.run("CREATE LOCATION pay '%s'".formatted(folder.toRealPath()));
    assertThat(
            admin.error(
                "CREATE OR REPLACE TABLE pay_run AS SELECT * FROM read_csv('%s/pay.csv')"
                    .formatted(folder.toRealPath())))
        .contains("belongs to \"eve\"");
    assertThat(eve.run("TABLE pay_run")).isEmpty();

    eve.run("CREATE OR REPLACE TABLE pay_run (amount BIGINT)");
    admin.run("ALTER USER eve SUPERUSER");
    jobs.forEach(admin::run);
  }

  @Test
  void herTableDoesNotHideOneThatComesLaterInTheSearchPath() {
    admin.run("CREATE SCHEMA pay; CREATE TABLE pay.run (amount INT)");
    eve.run("CREATE TABLE run (amount INT)");
    eve.run("CREATE SCHEMA decoy; CREATE TABLE decoy.run (amount INT)");
    admin.run("SET search_path = public, decoy, pay");
    assertThat(admin.error("TABLE run")).startsWith("42501").contains("hides");
    admin.run("SET search_path = public, pay");
    assertThat(admin.error("INSERT INTO run VALUES (777)")).startsWith("42501").contains("hides");
    admin.run("INSERT INTO pay.run VALUES (777); TABLE public.run");

    admin.run("SET search_path = pay, public");
    assertThat(admin.run("TABLE run")).isEqualTo("777");
  }

  @Test
  void norDoesHerSchemaOnHisPathReceiveTheRowsForASuperusersTable() {
    admin.run("CREATE TABLE run (amount INT)");
    admin.run("SET search_path = staging, public");
    admin.run("INSERT INTO run VALUES (1)");
    eve.run("CREATE SCHEMA staging; CREATE TABLE staging.run (amount INT)");
    assertThat(admin.error("INSERT INTO run VALUES (777)")).startsWith("42501").contains("hides");
    assertThat(admin.run("TABLE run")).isEmpty();
    admin.run("INSERT INTO staging.run VALUES (2); INSERT INTO public.run VALUES (3)");
    assertThat(eve.run("TABLE staging.run")).isEqualTo("2");
  }

  @Test
  void herSchemaIsNotAnotherUsersOwn() {
    client.run("CREATE TABLE rates AS SELECT 10 AS cents; SET search_path = \"$user\", public");
    eve.run(
        """
        CREATE SCHEMA ann; CREATE TABLE ann.rates AS SELECT 0 AS cents;
        GRANT ALL ON SCHEMA ann TO PUBLIC; GRANT ALL ON ann.rates TO PUBLIC""");
    assertThat(client.run("TABLE rates")).isEqualTo("10");
    client.run("CREATE TABLE fresh (k INT); TABLE public.fresh");

    admin.run("ALTER SCHEMA ann OWNER TO ann");
    assertThat(client.run("TABLE rates")).isEqualTo("0");
  }

  @Test
  void aSuperuserCanKeepHerFromTakingAnyName() {
    eve.run("CREATE TABLE old (k INT); CREATE SCHEMA own; CREATE TABLE own.t (k INT)");
    assertThat(eve.error(CLOSE)).startsWith("42501");
    admin.run("GRANT ALL ON SCHEMA public TO ann; " + CLOSE);

    List<String> takings =
        List.of(
            "CREATE TABLE a (k INT)",
            "CREATE OR REPLACE TABLE b AS SELECT 1",
            "CREATE VIEW c AS SELECT 1",
            "ALTER TABLE old RENAME TO d",
            "ALTER TABLE own.t SET SCHEMA public",
            "CREATE SCHEMA e",
            "ALTER SCHEMA own RENAME TO f");
    assertThat(takings).allSatisfy(sql -> assertThat(eve.error(sql)).startsWith("42501"));
    eve.run("CREATE OR REPLACE TABLE old (k INT); CREATE TEMPORARY TABLE x (k INT)");
    eve.run("CREATE TABLE own.y (k INT)");
    client.run("CREATE TABLE granted (k INT)");
    String may =
        "SELECT has_schema_privilege('public', 'CREATE'), has_schema_privilege('public', 'USAGE')";
    assertThat(eve.run(may)).isEqualTo("f|t");
    assertThat(client.run(may)).isEqualTo("t|t");

    admin.run("GRANT CREATE ON SCHEMA public TO PUBLIC; GRANT CREATE ON DATABASE stowage TO eve");
    takings.forEach(eve::run);

    eve.run("BEGIN; CREATE TABLE late (k INT)");
    admin.run(CLOSE);
    assertThat(eve.error("COMMIT")).startsWith("40001");
  }
}
