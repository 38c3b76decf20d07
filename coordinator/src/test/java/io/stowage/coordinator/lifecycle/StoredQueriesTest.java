package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A stored query means the same whenever it runs. */
class StoredQueriesTest extends InMemoryClusterTestBase {
  @Test
  void aDistinctOnIsRefreshedIntoItsDeclaredLayout() {
    client.run(
        """
        CREATE TABLE scans AS SELECT i % 50 AS parcel, i AS step, i % 7 AS depot FROM generate_series(1, 500) i;
        CREATE MATERIALIZED VIEW latest PARTITIONED BY HASH (parcel) AS
          SELECT DISTINCT ON (parcel) parcel, depot FROM scans ORDER BY parcel, step DESC;
        INSERT INTO scans VALUES (1, 1000, 1000);
        REFRESH MATERIALIZED VIEW latest""");
    assertThat(client.run("SELECT depot FROM latest WHERE parcel = 1")).isEqualTo("1000");
  }

  @Test
  void aBoundBodyFollowsItsTableThroughARenameAndAStringDoesNot() {
    client.run(
        """
        CREATE TABLE rates AS SELECT 1 AS rate;
        CREATE FUNCTION by_return() RETURNS int LANGUAGE sql RETURN (SELECT rate FROM rates);
        CREATE FUNCTION by_atomic() RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT rate FROM rates; END;
        CREATE FUNCTION by_string() RETURNS int LANGUAGE sql AS 'SELECT rate FROM rates';
        CREATE VIEW all_ways AS SELECT rate, by_return(), by_atomic(), by_string() FROM rates;
        BEGIN; ALTER TABLE rates RENAME TO former_rates; CREATE TABLE rates AS SELECT 2 AS rate""");
    assertThat(client.run("TABLE all_ways")).isEqualTo("1|1|1|2");
    assertThat(client.run("COMMIT; TABLE all_ways")).isEqualTo("1|1|1|2");
    assertThat(client.run("ALTER TABLE former_rates RENAME rate TO fee; TABLE all_ways"))
        .isEqualTo("1|1|1|2");
    assertThat(client.run("DROP TABLE former_rates CASCADE; SELECT by_return()")).isEqualTo("2");
  }
}
