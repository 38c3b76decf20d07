package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.table.TableConstraint;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATE OR REPLACE TABLE ... AS keeps the table's constraints and indexes. */
final class ReplacedTableConstraintsTest extends InMemoryClusterTestBase {
  private static final String REPLACE = "CREATE OR REPLACE TABLE t AS SELECT k, v FROM source";

  @BeforeEach
  void makeTables() {
    client.run(
        "CREATE TABLE source PARTITIONED BY HASH (k) AS SELECT i AS k, i % 10 AS v FROM generate_series(1, 1000) g(i)");
    client.run(REPLACE);
  }

  @Test
  void theNewRowsAndLaterOnesAreChecked() {
    client.run("ALTER TABLE t ADD PRIMARY KEY (k), ADD CHECK (v >= 0); CREATE INDEX ON t (v)");

    assertThat(client.error(REPLACE + " UNION ALL SELECT 1, 1")).startsWith("23505");
    assertThat(client.error(REPLACE + " UNION ALL SELECT 0, -1")).startsWith("23514");
    assertThat(client.error(REPLACE + " UNION ALL SELECT NULL, 1")).startsWith("23502");
    client.run("CREATE OR REPLACE TABLE t AS SELECT 'new' AS w, v::numeric, k::int FROM source");

    assertThat(names()).containsExactly("t_pkey", "t_v_check", "t_v_idx");
    assertThat(client.error("INSERT INTO t VALUES ('x', 1, 1)")).startsWith("23505");
    assertThat(client.error("INSERT INTO t VALUES ('x', -0.5, 0)")).startsWith("23514");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD PRIMARY KEY (k)",
        "ALTER TABLE t ADD CONSTRAINT c UNIQUE (k), ADD CHECK (v < 10), ADD CHECK (v >= 0)",
        "CREATE UNIQUE INDEX ON t (k); CREATE INDEX by_v ON t USING hash (v)",
        "CREATE UNIQUE INDEX IF NOT EXISTS by_k ON t (k)",
        "CREATE UNIQUE INDEX by_k ON t (k); ALTER TABLE t ADD CONSTRAINT pk PRIMARY KEY USING INDEX by_k",
        "ALTER TABLE t ADD w int DEFAULT 1; ALTER TABLE t ADD PRIMARY KEY (k, w)"
      })
  void aScriptMayDeclareThemAgainEachNight(String declaring) {
    client.run(declaring);
    List<String> first = names();
    for (String night : List.of("%s; %s", "BEGIN; %s; %s; COMMIT")) {
      client.run(night.formatted(REPLACE, declaring));
      assertThat(names()).containsExactlyInAnyOrderElementsOf(first);
    }
  }

  @Test
  void aCorrectedDeclarationIsCheckedAndTakesTheOldOnesPlaceOnce() {
    client.run("ALTER TABLE t ADD PRIMARY KEY (k); " + REPLACE);

    assertThat(client.error("ALTER TABLE t ADD PRIMARY KEY (v)")).startsWith("23505");
    client.run("ALTER TABLE t ADD PRIMARY KEY (k, v); INSERT INTO t VALUES (1, 2)");
    assertThat(client.error("ALTER TABLE t ADD PRIMARY KEY (k, v)")).startsWith("42P16");
  }

  @Test
  void aCheckThatDoesNotFitTheNewTypeIsRefused() {
    client.run("ALTER TABLE t ADD CHECK (v >= 0)");

    assertThat(client.error("CREATE OR REPLACE TABLE t AS SELECT current_date AS v"))
        .contains("keeps its constraints", "\"v\" >= 0");
  }

  @Test
  void aListOfColumnsIsAWholeDefinition() {
    client.run("ALTER TABLE t ADD PRIMARY KEY (k)");
    client.run("CREATE OR REPLACE TABLE t (k bigint, v bigint UNIQUE)");

    assertThat(names()).containsExactly("t_v_key");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t ADD PRIMARY KEY (k)", "CREATE INDEX ON t (k)"})
  void theyCanBeExcluded(String declaring) {
    client.run(declaring + "; SET incremental = always; " + REPLACE);
    client.run(REPLACE.replace("TABLE", "TABLE EXCLUDING CONSTRAINTS"));

    assertThat(names()).isEmpty();
  }

  @Test
  void aPatchChecksThemToo() {
    client.run("ALTER TABLE t ADD PRIMARY KEY (k); SET incremental = always; " + REPLACE);
    client.run("INSERT INTO source VALUES (1001, 1)");
    assertThat(client.run("EXPLAIN " + REPLACE)).doesNotContain("computed in full");
    client.run(REPLACE + "; INSERT INTO source VALUES (7, 1)");

    assertThat(client.error(REPLACE)).startsWith("23505");
    assertThat(client.run("SELECT count(*) FROM t")).isEqualTo("1001");
  }

  @Test
  void aKeyThatIsAddedMeanwhileIsNotLost() {
    SessionTestClient other = elsewhere();
    cluster
        .first()
        .before(
            JobCatalogCommand.Commit.class, () -> other.run("ALTER TABLE t ADD PRIMARY KEY (k)"));

    assertThat(client.error(REPLACE + " UNION ALL SELECT 1, 1")).startsWith("23505");
  }

  private List<String> names() {
    return cluster.manifest("t").table().constraints().stream().map(TableConstraint::name).toList();
  }
}
