package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long settings last, and what the modes of a transaction do. */
class SessionSettingsTest extends InMemoryClusterTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET LOCAL planner = naive",
        "SET LOCAL planner = naive; CREATE TABLE t (k INTEGER)",
        "SELECT set_config('planner', 'naive', true)",
        "BEGIN; SAVEPOINT p; SET planner = naive; ROLLBACK TO p; COMMIT",
        "BEGIN; SET LOCAL planner TO DEFAULT; COMMIT",
        "SET planner = naive; BEGIN; ROLLBACK"
      })
  void aSettingEndsWithItsScope(String message) {
    client.message("SET planner = blind");
    client.message(message);
    assertThat(client.message("SHOW planner")).isEqualTo("blind");
  }

  @Test
  void aLocalSettingHoldsForTheRestOfItsMessage() {
    assertThat(client.message("SET LOCAL planner = naive; SHOW planner")).isEqualTo("naive");
  }

  @Test
  void aClientsOwnSettingIsEmptyAndNotMissingAfterReset() {
    String read = "SELECT coalesce(current_setting('app.tenantId', true), 'missing') || '!'";
    assertThat(client.run(read)).isEqualTo("missing!");
    client.run("SET app.tenantId = '5'; RESET app.tenantId");
    assertThat(client.run(read)).isEqualTo("!");
  }

  @Test
  void aMessageThatFailsLeavesNoSetting() {
    assertThatThrownBy(() -> client.message("SET planner = naive; TABLE missing"))
        .hasMessageContaining("missing");
    assertThat(client.message("SHOW planner")).isEqualTo("aware");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN READ ONLY",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY; RESET ALL",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY; BEGIN",
        "SET default_transaction_read_only = on"
      })
  void readOnlyIsEnforcedButForTemporaryTables(String start) {
    client.run("CREATE TABLE t AS SELECT 1 AS k; CREATE TEMP TABLE x (k INTEGER); " + start);
    assertThat(client.run("SHOW transaction_read_only")).isEqualTo("on");
    assertThat(client.run("INSERT INTO x TABLE t")).isEqualTo("INSERT 0 1");
    assertThat(client.error("EXPLAIN ANALYZE DELETE FROM t")).startsWith("25006");
    assertThat(client.run("ROLLBACK; BEGIN READ WRITE; DELETE FROM t")).isEqualTo("DELETE 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE written (k INTEGER)",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        "SET default_transaction_isolation = 'serializable'"
      })
  void aLevelThatWouldNotBeKeptIsRefused(String sql) {
    assertThat(client.error(sql)).startsWith("0A000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT set_config('search_path', 'missing, SALES', false)  | sales
      SELECT set_config('search_path', '"SALES"', false)         | SALES
      SET search_path = SALES                                    | sales
      SET search_path = 'SALES'                                  | SALES
      SET search_path = missing, "SALES"                         | SALES
      """)
  void aSearchPathIsFoldedAsInPostgresql(String setting, String schema) {
    client.run("CREATE SCHEMA sales; CREATE SCHEMA \"SALES\"; " + setting);
    assertThat(client.run("SELECT current_schema")).isEqualTo(schema);
    client.run("SELECT set_config('search_path', current_setting('search_path'), false)");
    assertThat(client.run("SELECT current_schema")).isEqualTo(schema);
  }

  @Test
  void nowIsTheStartOfTheTransaction() {
    String start = client.run("BEGIN; SELECT now()");
    client.run("CREATE TABLE t AS SELECT now() AS at");
    assertThat(client.run("TABLE t")).isEqualTo(start);
    assertThat(client.run("SELECT at < statement_timestamp() FROM t")).isEqualTo("t");
    assertThat(client.run("SELECT now() FROM pg_catalog.pg_class LIMIT 1")).isEqualTo(start);
    assertThat(client.run("COMMIT; SELECT now()")).isNotEqualTo(start);
  }

  @Test
  void aSessionThatIsReadOnlyFromItsStartCannotWrite() {
    client.run("CREATE TABLE t AS SELECT 1 AS k");
    SessionTestClient reader = cluster.connect();
    reader.session().set("transaction_read_only", "on");
    assertThat(reader.error("DELETE FROM t")).startsWith("25006");
  }
}
