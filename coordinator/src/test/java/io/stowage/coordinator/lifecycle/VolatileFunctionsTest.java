package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In PostgreSQL, a VOLATILE function sees the rows that its statement has written so far. */
class VolatileFunctionsTest extends InMemoryClusterTestBase {
  @BeforeEach
  void numberByFunctions() {
    client.run(
        """
        CREATE TABLE ids (id int PRIMARY KEY);
        CREATE TABLE other (id int);
        INSERT INTO ids VALUES (1);
        CREATE VIEW all_ids AS TABLE ids;
        CREATE FUNCTION next_id() RETURNS int LANGUAGE sql AS 'SELECT max(id) + 1 FROM all_ids';
        CREATE FUNCTION fixed_id() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(id) FROM ids';
        CREATE FUNCTION wrapped() RETURNS int LANGUAGE sql VOLATILE RETURN fixed_id() + 1;
        CREATE FUNCTION above(n int) RETURNS SETOF int LANGUAGE sql
          AS 'SELECT id + n FROM ids'""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO ids VALUES (next_id()), (next_id())",
        "INSERT INTO ids VALUES (next_id()), (next_id()) ON CONFLICT DO NOTHING",
        "INSERT INTO ids SELECT wrapped() FROM generate_series(1, 2)",
        "INSERT INTO ids SELECT a FROM generate_series(1, 2) n, above(n) a",
        "INSERT INTO ids VALUES ((SELECT next_id())), ((SELECT next_id() + 0))",
        "INSERT INTO ids SELECT (SELECT next_id() + 0 * n) FROM generate_series(1, 2) n",
        "INSERT INTO ids WITH w AS (SELECT next_id() FROM generate_series(1, 2)) TABLE w",
        "UPDATE ids SET id = next_id()",
        "DELETE FROM ids WHERE id < next_id()",
        "MERGE INTO ids USING other ON false WHEN NOT MATCHED THEN INSERT VALUES (next_id())"
      })
  void aWriteOfSeveralRowsThatOneWouldSeeIsRefused(String write) {
    assertThat(client.error(write)).startsWith("0A000").contains("VOLATILE", "STABLE");
    assertThat(client.run("TABLE ids")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO other VALUES (next_other()), (next_other())",
        "INSERT INTO other SELECT next_other() FROM generate_series(1, 3)"
      })
  void soIsOneToATableWithoutAKey(String write) {
    client.run(
        """
        INSERT INTO other VALUES (1);
        CREATE FUNCTION next_other() RETURNS int LANGUAGE sql AS 'SELECT max(id) + 1 FROM other'""");

    assertThat(client.error(write)).startsWith("0A000").contains("VOLATILE", "STABLE");
    assertThat(client.run("TABLE other")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO ids SELECT n FROM generate_series(1, 4) n WHERE n > (SELECT next_id())| 8",
        "WITH w AS (SELECT next_id() i) INSERT INTO ids SELECT i + n FROM w, generate_series(1, 2) n| 8",
        "INSERT INTO ids SELECT next_id() + count(*) FROM other| 3",
        "UPDATE ids SET id = (SELECT next_id())| 2",
        "DELETE FROM ids WHERE id < (SELECT next_id())| NULL"
      })
  void aCallThatIsMadeOnceComesBeforeAllRows(String write, String sum) {
    client.run(write);

    assertThat(client.run("SELECT sum(id) FROM ids")).isEqualTo(sum);
  }

  @Test
  void allOtherWritesRun() {
    client.run("INSERT INTO ids VALUES (next_id())");
    client.run("INSERT INTO ids SELECT next_id()");
    client.run("INSERT INTO ids VALUES (next_id()) ON CONFLICT DO NOTHING");
    client.run("INSERT INTO ids SELECT fixed_id() + n FROM generate_series(1, 2) n");
    client.run("INSERT INTO ids SELECT * FROM above(6)");
    client.run("INSERT INTO other VALUES (next_id()), (next_id())");

    assertThat(client.run("SELECT count(*), max(id) FROM ids")).isEqualTo("12|12");
    assertThat(client.run("SELECT sum(id) FROM other")).isEqualTo("26");
  }
}
