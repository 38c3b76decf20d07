package io.stowage.acceptance.patch;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.sqlfuzz.database.InProcessCluster;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which reusing an output could give a wrong answer. */
class PatchedOutputsTest {
  private static final String TOTALS = "SELECT k, count(*) AS n, sum(v) AS v FROM facts GROUP BY k";
  private static final String PATCHED = "is patched";
  private static final String NO_KEY = "neither its partition key nor a day";
  private static final String OTHER_QUERY = "made by another query";

  private static InProcessCluster cluster;

  @BeforeAll
  static void start() {
    cluster = new InProcessCluster(3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void createTables() {
    run(
        "DROP TABLE IF EXISTS facts, others, names, result CASCADE",
        "RESET ALL",
        "SET incremental = always",
        """
        CREATE TABLE facts PARTITIONED BY HASH (k) SUBPARTITIONED BY (v % 2) AS
        SELECT i % 20 AS k, TIMESTAMP '2024-01-01' + i * INTERVAL '6 hours' AS at, i AS v FROM generate_series(0, 99) g(i)""",
        "CREATE TABLE others PARTITIONED BY HASH (k) AS SELECT i AS k FROM generate_series(0, 9) g(i)",
        "CREATE TABLE names REPLICATED AS SELECT i AS k, 'n' || i AS name FROM generate_series(0, 9) g(i)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO facts VALUES (3, NULL, 1), (NULL, NULL, 2), (77, NULL, 3)",
        "UPDATE facts SET k = 4 WHERE v = 3",
        "UPDATE facts SET k = NULL WHERE v = 3",
        "DELETE FROM facts WHERE k = 5",
        "ALTER TABLE facts DROP SUBPARTITION (1)"
      })
  void onlyChangedKeysAreComputed(String change) {
    create(TOTALS);
    run(change);
    expect(TOTALS, PATCHED);
    run("UPDATE facts SET v = v + 2 WHERE k IS NULL OR v IN (2, 23)");
    expect(TOTALS, PATCHED);
    assertThat(cluster.table("result").uniqueKeys()).contains(List.of(0));
    expect(TOTALS, "keeps all its rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE facts ADD COLUMN extra INTEGER                     | has been replaced or altered
      ALTER TABLE facts SET PARTITIONED BY HASH (v)                  | has been replaced or altered
      CREATE OR REPLACE TABLE facts AS SELECT * FROM facts LIMIT 7   | has been replaced or altered
      DELETE FROM facts WHERE k = 1; ALTER TABLE facts COMPACT       | does not give its changes
      ALTER TABLE facts SET RETENTION '0'; DELETE FROM facts WHERE k = 1 | does not give its changes
      DELETE FROM result WHERE k = 1                                 | has been changed since
      INSERT INTO result VALUES (1, 1, 1)                            | has been changed since
      TRUNCATE result                                                | has been changed since
      ALTER TABLE result ADD CHECK (n > 0)                           | has been changed since
      ALTER TABLE result ADD UNIQUE (k)                              | has been changed since
      ALTER TABLE result RENAME COLUMN n TO m                        | has been changed since
      ALTER TABLE result SET PARTITIONED BY HASH (n)                 | has been changed since
      ALTER TABLE result ADD LAYOUT by_n PARTITIONED BY HASH (n)     | has been changed since
      CREATE OR REPLACE TABLE result CLONE others                    | has been changed since
      SET TimeZone = 'Asia/Tokyo'                                    | under other settings
      SET incremental = off                                          | incremental is off
      SET incremental = on                                           | too small
      SET planner = naive                                            | only the planner aware
      """)
  void anyDoubtMeansAFullRun(String changes, String reason) {
    create(TOTALS);
    run(changes.split("; "));
    expect(TOTALS, reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM facts WHERE k NOT IN (SELECT k FROM others)",
        "SELECT o.k, f.v FROM facts f LEFT JOIN others o USING (k)",
        "SELECT k, count(*) FROM others GROUP BY ROLLUP (k)",
        "SELECT * FROM (SELECT k FROM others ORDER BY k DESC LIMIT 3) x",
        "SELECT k, v - (SELECT count(*) FROM others) AS v FROM facts",
        "SELECT k, rank() OVER (ORDER BY k DESC) FROM others"
      })
  void oneRowCanChangeOtherKeys(String query) {
    create(query);
    run("INSERT INTO others VALUES (NULL), (15)");
    expect(query, NO_KEY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM facts f WHERE NOT EXISTS (SELECT FROM others o WHERE o.k = f.k)",
        "SELECT f.k, o.k AS partner FROM facts f LEFT JOIN others o USING (k)",
        "SELECT k FROM others GROUP BY k HAVING count(*) = 1"
      })
  void anAddedRowCanRemoveRows(String query) {
    create(query);
    run("INSERT INTO others VALUES (3), (15)");
    expect(query, PATCHED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT k FROM facts WHERE random() < 2                              | it has random values
      SELECT k FROM facts WHERE k < (SELECT count(*) FROM system.nodes)   | it reads a system table
      SELECT k FROM facts WHERE k IN (WITH RECURSIVE r(n) AS (SELECT k FROM others UNION SELECT n / 2 FROM r) TABLE r) | it is recursive
      SELECT k, count(*) FROM others GROUP BY k ORDER BY k                | would lose the order
      """)
  void someQueriesAlwaysRunInFull(String query, String reason) {
    create(query);
    run("INSERT INTO others VALUES (15)");
    expect(query, reason);
  }

  @Test
  void aDimensionsRowCanArriveAfterItsFacts() {
    String query = "SELECT k, v, name FROM facts JOIN names USING (k)";
    create(query);
    run("INSERT INTO facts VALUES (3, NULL, 0), (30, NULL, 0)");
    expect(query, PATCHED);
    run("INSERT INTO names VALUES (30, 'late')");
    expect(query, NO_KEY);
  }

  @Test
  void boundsMayMoveButOtherDatesMayNot() {
    for (String key : List.of("k", "at::date")) {
      String query =
          "SELECT %s AS key, count(*) FROM facts WHERE at >= DATE '2024-01-0%%d' AND at < DATE '2024-01-2%%<d' GROUP BY 1"
              .formatted(key);
      create(query.formatted(1));
      expect(query.formatted(2), PATCHED);
      expect(query.formatted(1), PATCHED);
    }
    String ages = "SELECT k, DATE '2024-02-0%d' - max(at)::date AS age FROM facts GROUP BY k";
    create(ages.formatted(1));
    expect(ages.formatted(2), OTHER_QUERY);
  }

  @Test
  void aDayIsNoKeyBelowAWindowThatCrossesDays() {
    String query = "SELECT at::date AS day, sum(v) OVER (ORDER BY at) FROM facts";
    create(query);
    run("DELETE FROM facts WHERE v = 5");
    expect(query, NO_KEY);
  }

  @Test
  void theSameTextCanMeanAnotherQuery() {
    run("CREATE VIEW chosen AS SELECT k FROM facts WHERE v < 50");
    create("TABLE chosen");
    run("CREATE OR REPLACE VIEW chosen AS SELECT k FROM facts WHERE v < 60");
    expect("TABLE chosen", OTHER_QUERY);
    create("TABLE others");
    run("ALTER TABLE others ADD COLUMN extra INTEGER DEFAULT 1");
    expect("TABLE others", OTHER_QUERY);
    create("SELECT k FROM others");
    run("DROP TABLE others", "ALTER TABLE names RENAME TO others");
    expect("SELECT k FROM others", "has been replaced or altered");
  }

  @Test
  void compactionsAndTruncationLeaveNoDeletionVector() {
    String query =
        "SELECT k, count(*) FROM (SELECT k FROM facts UNION ALL TABLE others) x GROUP BY k";
    create(query);
    run("DELETE FROM others WHERE k < 3", "ALTER TABLE others COMPACT MINOR");
    expect(query, PATCHED);
    run("ALTER TABLE result COMPACT", "TRUNCATE others");
    expect(query, PATCHED);
  }

  @Test
  void aRestoredTableIsAnotherTable() {
    create(TOTALS);
    long input = cluster.table("facts").dataVersion();
    long output = cluster.table("result").dataVersion();
    run("DELETE FROM facts WHERE k = 1");
    expect(TOTALS, PATCHED);
    run("ALTER TABLE result RESTORE FOR VERSION AS OF " + output);
    expect(TOTALS, "has been changed since");
    run("ALTER TABLE facts RESTORE FOR VERSION AS OF " + input);
    expect(TOTALS, "has been replaced or altered");
  }

  @Test
  void aTransactionKeepsRecipeAndRowsTogether() {
    create(TOTALS);
    run("DELETE FROM facts WHERE k = 1", "BEGIN");
    expect(TOTALS, PATCHED);
    run("ROLLBACK", "BEGIN");
    expect(TOTALS, PATCHED);
    run("COMMIT");
    expect(TOTALS, "keeps all its rows");
    run("BEGIN", "DELETE FROM facts WHERE k = 2");
    expect(TOTALS, "does not give its changes");
    run("DELETE FROM facts WHERE k = 3", "COMMIT");
    expect(TOTALS, "does not give its changes");
  }

  @Test
  void aPatchThatTurnsOutDearIsGivenUp() {
    String query = "SELECT at::date AS day, count(*) FROM facts GROUP BY 1";
    run(
        "SET incremental = on",
        "INSERT INTO facts SELECT i, DATE '2024-01-01' + i % 300, 0 FROM generate_series(1, 120000) g(i)");
    create(query);
    run("INSERT INTO facts VALUES (1, '2025-01-01', 0)");
    expect(query, PATCHED);
    run("DELETE FROM facts WHERE k < 300");
    assertThat(create(query).reusedRows()).isZero();
    assertRowsOf(query);
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "120000, 300"})
  void rowIdsDoNotOutweighTheNaivePlan(int groupedRows, int changedDays) {
    String query =
        "SELECT at::date AS day, k FROM facts UNION ALL SELECT at::date, count(*) FROM facts WHERE k < %d GROUP BY 1"
            .formatted(groupedRows + 300);
    run(
        "SET incremental = on",
        "INSERT INTO facts SELECT i, DATE '2024-01-01' + i % 300, 0 FROM generate_series(1, 120000) g(i)");
    create(query);
    run("DELETE FROM facts WHERE k > 120000 - " + changedDays);
    assertWithinNaivePlan(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.k FROM facts a JOIN facts b USING (k) WHERE a.v < 10000 AND b.v < 10000",
        "SELECT at::date AS day, count(*) FROM facts WHERE v = 299 GROUP BY 1"
      })
  void neitherRowIdsNorDaysAreExchanged(String query) {
    run(
        "SET incremental = on",
        "INSERT INTO facts SELECT i % 100, DATE '2024-01-01' + i % 300, i FROM generate_series(1, 120000) g(i)");
    create(query);
    run("DELETE FROM facts WHERE v < 5");
    assertThat(assertWithinNaivePlan(query).reusedRows()).isPositive();
  }

  @Test
  void theRowsThatAPatchLeavesUnreadPayForABroadcast() {
    String query =
        "SELECT f.k, o.k AS other FROM facts f JOIN others o ON o.k = f.v WHERE at > DATE '2024-01-01'";
    run("INSERT INTO facts SELECT i, '2024-02-01', i % 10 FROM generate_series(1, 20000) g(i)");
    create(query);
    run("UPDATE facts SET v = 1 WHERE k = 100");
    JobMetrics patch = assertWithinNaivePlan(query);
    assertThat(patch.reusedRows()).isPositive();
    assertThat(patch.counters().shuffledBytes()).isPositive();
  }

  @Test
  void aDayThatTheQueryNeverComputesFailsNoJob() {
    String query =
        "SELECT date_trunc('month', d) AS m, count(*) FROM others WHERE valid GROUP BY 1";
    run(
        "CREATE OR REPLACE TABLE others AS SELECT true AS valid, DATE '2020-01-01' + i AS d FROM generate_series(1, 500) g(i)");
    create(query);
    run("INSERT INTO others VALUES (true, '2024-02-01'), (false, '5000000-01-01')");
    JobMetrics job = create(query);
    assertThat(job.reusedRows()).isZero();
    assertThat(job.outputRows()).isEqualTo(18);
  }

  @Test
  void aJobIsPatchedAlthoughThirdCopiesAreStillToBeReported() {
    for (int round = 0; round < 40; round++) {
      createTables();
      onlyChangedKeysAreComputed("UPDATE facts SET k = NULL WHERE v = 3");
    }
  }

  /** Two runs move the same bytes only if they find the files on the same workers. */
  private static void awaitThirdCopiesOfFacts() throws InterruptedException {
    String copies = "SELECT min_copies FROM system.tables WHERE name = 'facts'";
    for (int tries = 0; !answer(copies).equals(List.of("3")); tries++) {
      assertThat(tries)
          .as(
              () ->
                  "min_copies is %s; the holders are %s"
                      .formatted(answer(copies), holdersOfFacts()))
          .isLessThan(1200);
      Thread.sleep(50);
    }
  }

  private static List<String> holdersOfFacts() {
    return cluster.manifest("facts").files().stream()
        .flatMap(DataFile::storedFiles)
        .map(file -> file.id() + " on " + file.holders())
        .toList();
  }

  private static JobMetrics assertWithinNaivePlan(String query) {
    JobMetrics job = create(query);
    run("SET planner = naive");
    assertThat(job.naiveBytes())
        .isBetween(
            job.counters().shuffledBytes() + job.retryBytes(),
            create(query).counters().shuffledBytes());
    return job;
  }

  @Test
  void aPatchIsGivenUpBeforeItsRowIdsMove() throws InterruptedException {
    String query =
        "SELECT day, count(*) OVER (PARTITION BY day) FROM (SELECT at::date AS day FROM facts) x";
    run(
        "SET incremental = on",
        "INSERT INTO facts SELECT i, DATE '2024-01-01' + i % 300, 0 FROM generate_series(1, 120000) g(i)");
    create(query);
    // A vector goes to the listed holders of its file, and this cluster has no repair to add more.
    awaitThirdCopiesOfFacts();
    run("DELETE FROM facts WHERE k < 300");
    awaitThirdCopiesOfFacts();
    assertThat(answer("EXPLAIN CREATE OR REPLACE TABLE result AS " + query).getLast())
        .contains(PATCHED);
    long shuffled = create(query).counters().shuffledBytes();
    run("SET incremental = off");

    assertThat(shuffled).isLessThanOrEqualTo(create(query).counters().shuffledBytes());
  }

  @Test
  void aRefreshIsPatchedAndKeepsItsLayoutAndKeys() {
    run(
        "CREATE MATERIALIZED VIEW totals PARTITIONED BY HASH (k) SORTED BY (n) AS " + TOTALS,
        "DELETE FROM facts WHERE v = 3",
        "REFRESH MATERIALIZED VIEW totals");
    assertThat(cluster.lastJob().reusedRows()).isEqualTo(19);
    Layout declared = cluster.table("totals").layout();
    run("CREATE UNIQUE INDEX ON totals (v)", "REFRESH MATERIALIZED VIEW totals");
    assertThat(cluster.table("totals").layout()).isEqualTo(declared);
    assertThat(answer("TABLE totals")).containsExactlyInAnyOrderElementsOf(answer(TOTALS));
    run("INSERT INTO facts SELECT 99, NULL, max(v) FROM totals");
    assertThat(cluster.run("REFRESH MATERIALIZED VIEW totals").answer())
        .asString()
        .startsWith("23505");
  }

  @Test
  void aRefreshSeesOnlyWhatTheOwnerMay() {
    run(
        "CREATE USER ann",
        "CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM facts'",
        "CREATE MATERIALIZED VIEW hers AS SELECT current_user::text AS who, counted()",
        "ALTER MATERIALIZED VIEW hers OWNER TO ann");
    assertThat(cluster.run("REFRESH MATERIALIZED VIEW hers").answer())
        .asString()
        .startsWith("42501");
    run(
        "GRANT SELECT ON facts TO ann",
        "DROP MATERIALIZED VIEW hers",
        "UNDROP TABLE hers",
        "REFRESH MATERIALIZED VIEW hers");
    assertThat(answer("TABLE hers")).containsExactly("'ann'|100");
    run("REVOKE SELECT ON facts FROM ann");
    assertThat(cluster.run("REFRESH MATERIALIZED VIEW hers").answer())
        .asString()
        .startsWith("42501");
  }

  @Test
  void aReplacedFunctionMakesAnotherQuery() {
    String function =
        "CREATE OR REPLACE FUNCTION scaled(n bigint) RETURNS bigint LANGUAGE sql RETURN n * ";
    run(function + 2);
    create("SELECT k, scaled(v) FROM facts");
    run(function + 3);
    expect("SELECT k, scaled(v) FROM facts", OTHER_QUERY);
  }

  private static void expect(String query, String note) {
    assertThat(answer("EXPLAIN CREATE OR REPLACE TABLE result AS " + query).getLast())
        .contains(note);
    assertThat(create(query).reusedRows() > 0)
        .isEqualTo(note.equals(PATCHED) || note.startsWith("keeps"));
    assertRowsOf(query);
  }

  private static void assertRowsOf(String query) {
    assertThat(answer("TABLE result")).containsExactlyInAnyOrderElementsOf(answer(query));
  }

  private static JobMetrics create(String query) {
    run("CREATE OR REPLACE TABLE result AS " + query);
    return cluster.lastJob();
  }

  private static void run(String... statements) {
    Stream.of(statements).forEach(PatchedOutputsTest::answer);
  }

  private static List<String> answer(String sql) {
    InProcessCluster.StatementResult result = cluster.run(sql);
    assertThat(result.answer()).as(sql).isInstanceOf(QueryAnswer.Rows.class);
    assertThat(result.fallback()).as(sql).isEmpty();
    return ((QueryAnswer.Rows) result.answer()).rows();
  }
}
