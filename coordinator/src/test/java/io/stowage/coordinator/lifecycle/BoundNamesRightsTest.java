package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The binder reads and calls only what the catalog has checked the user's own right to. */
final class BoundNamesRightsTest extends InMemoryClusterTestBase {
  private SessionTestClient eve;

  @BeforeEach
  void shareOnlyAView() {
    cluster.first().connect("bob").run("CREATE USER eve");
    client.run(
        """
    CREATE TABLE staff AS SELECT 'alice' AS name, 777 AS pay;
    CREATE FUNCTION mask(name text) RETURNS text RETURN md5('pepper' || name);
    REVOKE EXECUTE ON FUNCTION mask FROM PUBLIC;
    CREATE VIEW book AS SELECT mask(name) AS person FROM staff;
    GRANT SELECT ON book TO eve;
    GRANT DELETE ON staff TO eve""");
    eve = cluster.first().connect("eve");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE staff",
        "TABLE staff UNION TABLE staff",
        "WITH i AS (TABLE staff) TABLE i UNION TABLE i",
        "SELECT 'a', 1 EXCEPT TABLE staff"
      })
  void theNameOfARecursiveQueryNeverMeansATable(String body) {
    String with = "WITH RECURSIVE staff AS (%s) SELECT staff.* FROM staff".formatted(body);
    assertThat(eve.error(with + ", book")).startsWith("42P19");
    assertThat(eve.error("EXPLAIN CREATE TABLE staff AS " + with)).startsWith("42P19");
    assertThat(client.error(with + ", public.staff AS s")).startsWith("42P19");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT pg_catalog.mask('alice') FROM book",
        "SELECT * FROM book, system.mask('alice')",
        "CREATE TABLE mine (LIKE book, x text DEFAULT mask('alice'))"
      })
  void aViewDoesNotLendItsFunction(String sql) {
    assertThat(eve.error(sql)).startsWith("42883");
  }

  /** Each statement is bound with the rights that were checked for another, which names less. */
  @ParameterizedTest
  @CsvSource({
    "TABLE staff, 42501",
    "SELECT mask(NULL), 42883",
    "DELETE FROM staff WHERE pay = 1, 42703",
    "DELETE FROM staff WHERE to_json(staff.*) IS NULL, 0A000"
  })
  void aNameThatTheParserOverlooksIsNotBound(String sql, String error) {
    StatementBinder binder =
        PlanningSnapshot.read(
                StatementParser.parseOne("DELETE FROM staff USING book"),
                UserIdentity.ADMIN,
                NameResolution.PUBLIC,
                Instant.EPOCH,
                cluster.first(),
                _ -> cluster.first().topology())
            .binder();
    var statement = (SqlStatement.Planned) StatementParser.parseOne(sql);
    assertThatThrownBy(() -> binder.bind(statement))
        .isInstanceOfSatisfying(
            StowageException.class, e -> assertThat(e.state().code()).isEqualTo(error));
  }

  @Test
  void aViewOfAFunctionsRowsNeedsOnlyItsReadersRightToTheTable() {
    client.run(
        "CREATE FUNCTION everybody() RETURNS SETOF staff LANGUAGE sql AS 'TABLE staff'; GRANT SELECT ON staff TO eve");
    eve.run(
        "CREATE VIEW public.wages AS SELECT pay FROM everybody(); GRANT SELECT ON wages TO PUBLIC");
    client.run("REVOKE SELECT ON staff FROM eve");

    assertThat(client.run("TABLE wages")).isEqualTo("777");
    assertThat(eve.error("TABLE wages")).startsWith("42501");
    assertThat(eve.error("SELECT * FROM book, wages")).startsWith("42501");
  }
}
