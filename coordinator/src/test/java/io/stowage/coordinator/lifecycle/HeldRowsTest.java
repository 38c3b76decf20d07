package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's INSERTs are answered without a job where their outcome is certain. */
class HeldRowsTest extends InMemoryClusterTestBase {
  private static final String KEYED = "k BIGINT PRIMARY KEY, v TEXT";
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String UPSERT = " ON CONFLICT (k) DO UPDATE SET v = excluded.v";

  private static String insert(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(k -> "(%d, '%d')".formatted(k, k))
        .collect(Collectors.joining(", ", "INSERT INTO t (k, v) VALUES ", ""));
  }

  private void create(String columns) {
    client.run(
        "CREATE TABLE t (%s); INSERT INTO t (v, k) VALUES ('0', 0), ('-9', -9)".formatted(columns));
  }

  /** Leaves 20 rows written and 10 held. */
  private void hold() {
    assertThat(client.run("BEGIN; " + insert(1, 20) + "; " + insert(21, 30)))
        .isEqualTo("INSERT 0 10");
  }

  private String jobs() {
    return elsewhere()
        .run("SELECT count(*) FROM system.jobs WHERE sql_text LIKE 'INSERT INTO t (k, v) VALUES%'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "k INT, v TEXT | '' | 2",
        "k SMALLINT PRIMARY KEY, v VARCHAR(4) NOT NULL CHECK (v <> 'x') | '' | 2",
        "k BIGINT UNIQUE, v CHAR(4), at TIMESTAMPTZ DEFAULT now() | ON CONFLICT DO NOTHING | 2",
        "k NUMERIC(9, 2) PRIMARY KEY, v NUMERIC | " + UPSERT + " | 2",
        "k FLOAT8, v JSONB, a INT[] DEFAULT '{1}' | '' | 2",
        "k NUMERIC PRIMARY KEY, v TEXT | '' | 6",
        "k INT, v TEXT, u UUID DEFAULT gen_random_uuid() | '' | 6",
        "k INT PRIMARY KEY, v TEXT UNIQUE | " + UPSERT + " | 6",
        "k INT PRIMARY KEY, v TEXT | " + UPSERT + " WHERE t.v <> 'x' | 6"
      })
  void aSeriesTakesTwoJobsIfItsOutcomeIsCertain(String columns, String rest, String jobs) {
    create(columns);
    client.run("BEGIN");
    for (int first = 1; first <= 101; first += 20) {
      assertThat(client.run(insert(first, first + 19) + " " + rest)).isEqualTo("INSERT 0 20");
    }
    assertThat(elsewhere().run(COUNT)).isEqualTo("2");
    client.run("COMMIT");
    assertThat(jobs()).isEqualTo(jobs);
    assertThat(client.run("SELECT count(*) FROM t WHERE k > 0 AND k = v::text::numeric"))
        .isEqualTo("120");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-9", "20", "25"})
  void aRepeatedKeyFailsItsOwnStatement(String key) {
    create(KEYED);
    hold();
    assertThat(client.error("INSERT INTO t (k, v) VALUES (%s, '')".formatted(key)))
        .startsWith("23505");
    assertThat(client.run("COMMIT")).isEqualTo("ROLLBACK");
    assertThat(client.run(COUNT)).isEqualTo("2");
  }

  @Test
  void anAliasThatSpoilsOnConflictFailsItsOwnStatement() {
    create(KEYED);
    String ambiguous = "INSERT INTO t AS excluded (k, v) VALUES (21, '')" + UPSERT;
    String alone = client.error(ambiguous);
    client.run("BEGIN; " + insert(1, 20) + UPSERT);
    assertThat(client.error(ambiguous)).isEqualTo(alone);
  }

  @Test
  void everyOtherStatementSeesTheRows() {
    create(KEYED);
    hold();
    assertThat(client.run(COUNT)).isEqualTo("32");
    client.run(insert(31, 50) + "; " + insert(51, 60));
    assertThat(client.run("DELETE FROM t WHERE k > 55")).isEqualTo("DELETE 5");
    client.run(insert(61, 80) + "; " + insert(81, 90) + "; SAVEPOINT s");
    assertThat(client.error(insert(90, 90))).startsWith("23505");
    assertThat(client.run("ROLLBACK TO s; COMMIT; " + COUNT)).isEqualTo("87");
  }

  @Test
  void noRollbackLeavesThemBehind() {
    create(KEYED);
    hold();
    assertThat(client.run("ROLLBACK; BEGIN; COMMIT; " + COUNT)).isEqualTo("2");
    client.run("BEGIN; SAVEPOINT s; " + insert(1, 20) + "; " + insert(21, 30));
    assertThat(client.error("SELEC")).startsWith("42601");
    assertThat(client.error("ROLLBACK TO s")).startsWith("0A000");
    assertThat(client.error("COMMIT")).startsWith("0A000");
    assertThat(client.run(COUNT)).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (25, '')",
        "ALTER TABLE t ADD CHECK (k <> 25)",
        "ALTER TABLE t ALTER v TYPE INT USING v::int",
        "DROP TABLE t; CREATE TABLE t (k BIGINT, v TEXT)"
      })
  void aChangeByAnotherSessionFailsTheCommitAndIsTheOutcomeOfItsKey(String change) {
    create(KEYED);
    client.run("SET job_key = 'load'");
    hold();
    SessionTestClient other = elsewhere();
    other.run(change);
    String rows = other.run(COUNT);
    assertThat(client.error("COMMIT")).startsWith("40001");
    assertThat(client.session().inTransaction()).isFalse();
    assertThat(other.error("SET job_key = 'load'; BEGIN; " + insert(1, 20))).startsWith("40001");
    assertThat(client.run(COUNT)).isEqualTo(rows);
  }

  @Test
  void aRepeatUnderTheKeyAddsNothing() {
    create("k INT, v TEXT");
    for (int sending = 0; sending < 2; sending++) {
      client.run("SET job_key = 'load'");
      hold();
      assertThat(client.run("COMMIT; " + COUNT)).isEqualTo("32");
    }
  }

  @Test
  void withoutMemoryTheyAreWrittenAtOnce() {
    create(KEYED);
    client
        .session()
        .chargeStateTo(
            bytes -> {
              if (bytes > 1000) {
                throw new StowageException(SqlState.INSUFFICIENT_RESOURCES, "no room");
              }
            });
    hold();
    assertThat(jobs()).isEqualTo("2");
    assertThat(client.run("COMMIT; " + COUNT)).isEqualTo("32");
  }

  @Test
  void aColumnsOwnDefaultIsTheOneThatTheFirstJobHasSeen() {
    create("k INT, v TEXT DEFAULT 'former'");
    SessionTestClient other = elsewhere();
    client.run("BEGIN");
    cluster.first().interceptor =
        (request, call) -> {
          Object reply = call.get();
          if (request instanceof CatalogQuery.ReadTables) {
            cluster.first().interceptor = InMemoryTestCluster.CatalogInterceptor.NONE;
            other.run("ALTER TABLE t ALTER v SET DEFAULT 'present'");
          }
          return reply;
        };
    client.run(insert(1, 20));
    for (int k = 21; k <= 25; k++) {
      client.run("INSERT INTO t (k, v) VALUES (%d, DEFAULT)".formatted(k));
    }
    assertThat(client.run("COMMIT; SELECT DISTINCT v FROM t WHERE k > 20")).isEqualTo("present");
  }

  @Test
  void rowsThatTogetherAreTooLargeForOnePlanAreWrittenByTwo() {
    create("k INT, v TEXT");
    client.run("BEGIN");
    for (int page = 0; page < 13; page++) {
      client.run(
          IntStream.range(0, 250)
              .mapToObj(k -> "(%d, '%s')".formatted(k, "x".repeat(4000)))
              .collect(Collectors.joining(", ", "INSERT INTO t (k, v) VALUES ", "")));
    }
    assertThat(client.run("COMMIT; " + COUNT)).isEqualTo("3252");
    assertThat(client.run("SELECT count(*) FROM system.jobs WHERE error_code = '54000'"))
        .isEqualTo("1");
  }

  @Test
  void theAuditHasTheWholeTextOfAHeldInsert() {
    create("k INT, v TEXT");
    hold();
    client.run("COMMIT");
    assertThat(
            cluster
                .first()
                .connect(BuiltInUsers.ADMIN)
                .run(
                    "SELECT sql_text FROM system.audit WHERE action = 'write' AND sql_text LIKE '%(21, %'"))
        .isEqualTo(insert(21, 30));
  }
}
