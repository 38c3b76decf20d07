package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobFileParserTest {
  @Test
  void aSettingHoldsToTheEndOfItsFileAndAKeyForOneJob() {
    assertThat(
            parse(
                "DROP TABLE a; SET planner = blind; SET job_key = 'k'; DROP TABLE b; DROP TABLE c"))
        .extracting(job -> texts(job.settings()) + job.key().orElse("-"))
        .containsExactly("[]-", "[SET planner = blind]k", "[SET planner = blind]-");
  }

  @Test
  void aTransactionIsOneJobAndKeepsItsLocalSettingsToItself() {
    List<ScriptJob> jobs =
        parse(
            """
            BEGIN; SET LOCAL search_path = s; DELETE FROM a;
            SET job_key = 'k'; SET planner = blind; COMMIT;
            DELETE FROM b""");

    assertThat(texts(jobs.getFirst().statements()))
        .isEqualTo(
            "[BEGIN, SET LOCAL search_path = s, DELETE FROM a, SET planner = blind, COMMIT]");
    assertThat(jobs)
        .extracting(job -> job.origin() + texts(job.settings()) + job.key().orElse("-"))
        .containsExactly("f.sql:1[]k", "f.sql:3[SET planner = blind]-");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PREPARE save AS INSERT INTO archive SELECT * FROM t",
        "EXECUTE save",
        "BEGIN; SAVEPOINT trial; DELETE FROM t; ROLLBACK TO trial; COMMIT",
        "BEGIN; DELETE FROM t; ROLLBACK",
        "BEGIN;\nDELETE FROM t",
        "BEGIN; COPY t TO 'file:///out'; COMMIT",
        "SAVEPOINT alone",
        "DISCARD ALL",
        "DECLARE c CURSOR FOR TABLE t",
        "SELECT pg_catalog.set_config('search_path', 'other', false)",
        "SET search_path = pg_temp",
        "CREATE USER ana",
        "COPY t FROM STDIN"
      })
  void whatANightCannotHonourIsRefusedWithItsFileAndLine(String statement) {
    assertThatThrownBy(() -> parse("TRUNCATE t;;\n-- a comment\n" + statement))
        .hasMessageStartingWith("f.sql: ")
        .hasMessageEndingWith("(line 3)");
  }

  @Test
  void aJobKeepsItsIdentityWhenItsFileIsCorrectedOrSpelledOtherwise() {
    List<ScriptJob> before = parse("INSERT INTO t VALUES (1); INSERT INTO t VALUES (1)");
    List<ScriptJob> after =
        JobFileParser.parse(
            "./f.sql",
            "/night/f.sql",
            "CREATE TABLE u (k int); insert into t /* first */ VALUES (1); INSERT INTO t VALUES (1)");

    assertThat(after.subList(1, 3))
        .extracting(ScriptJob::words)
        .containsExactly(before.get(0).words(), before.get(1).words());
  }

  private static List<ScriptJob> parse(String text) {
    return JobFileParser.parse("f.sql", "/night/f.sql", text);
  }

  private static String texts(List<SqlStatement> statements) {
    return statements.stream().map(SqlStatement::text).toList().toString();
  }
}
