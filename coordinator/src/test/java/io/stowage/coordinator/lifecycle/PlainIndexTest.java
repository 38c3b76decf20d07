package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.TableConstraint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Indexes that are not unique, beside other sessions' transactions. */
final class PlainIndexTest extends InMemoryClusterTestBase {
  @ParameterizedTest
  @CsvSource({
    "SELECT 1, SELECT 1",
    "ALTER TABLE t ADD PRIMARY KEY (k), SELECT 1",
    "SELECT 1, UPDATE t SET v = 0 WHERE k = 1"
  })
  void aLoadCommitsThoughItsTableWasIndexedMeanwhile(String before, String within) {
    makeT("PARTITIONED BY HASH (k)");
    client.run(before);
    SessionTestClient loader = elsewhere();
    loader.run("BEGIN; INSERT INTO t VALUES (2000, 1); " + within);
    client.run("CREATE INDEX by_k ON t (k)");
    client.run("CREATE INDEX by_v ON t (v)");
    client.run("DROP INDEX by_k");
    loader.run("INSERT INTO t VALUES (2001, 1); COMMIT");

    assertThat(rowsInPlace("t")).isEqualTo("1002");
    assertThat(indexes()).containsExactly("by_v");
  }

  @Test
  void aUniqueIndexStillConflictsWithALoad() {
    makeT("");
    SessionTestClient loader = elsewhere();
    loader.run("BEGIN; INSERT INTO t VALUES (1, 1)");
    client.run("CREATE UNIQUE INDEX by_k ON t (k)");

    assertThat(loader.error("COMMIT")).startsWith("40001");
  }

  @Test
  void aTransactionCannotUndoAnotherSessionsIndex() {
    makeT("");
    SessionTestClient other = elsewhere();
    other.run("BEGIN; CREATE INDEX by_v ON t (v)");
    client.run("CREATE INDEX by_k ON t (k)");

    assertThat(other.error("COMMIT")).startsWith("40001");
    assertThat(indexes()).containsExactly("by_k");
  }

  private List<String> indexes() {
    return cluster.manifest("t").table().plainIndexes().stream()
        .map(TableConstraint::name)
        .toList();
  }
}
