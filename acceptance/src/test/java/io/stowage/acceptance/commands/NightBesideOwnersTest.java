package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.coordinator.replay.MembersAgree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mend changes only what the night's statements have changed. */
@ExtendWith(MembersAgree.class)
final class NightBesideOwnersTest {
  private static final String DESIGN =
      "SELECT layout FROM system.tables WHERE name = 't' UNION ALL SELECT indexname::text FROM pg_indexes WHERE tablename = 't' UNION ALL SELECT name FROM system.layouts WHERE table_name = 't'";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();
  @TempDir Path folder;

  @BeforeEach
  void createSource() throws Exception {
    cluster.execute(
        "CREATE TABLE source AS SELECT 1 AS k; CREATE USER bo PASSWORD 'secret'; CREATE USER cy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Tokyo"})
  void daysThatAreDeclaredAgainMayBeOthers(String zone) throws Exception {
    String layout = "PARTITIONED BY HASH (k) SUBPARTITIONED BY (at::date)";
    cluster.execute(
        "SET TIME ZONE 'UTC'; CREATE TABLE t (k int, at timestamptz) %s; INSERT INTO t VALUES (0, '2027-01-03 20:00')"
            .formatted(layout));
    String night =
        "INSERT INTO t SELECT k, at::timestamptz FROM source, (VALUES ('2027-01-04 01:00Z'), ('2027-01-04 20:00Z')) v (at)";
    run(night).succeeded();
    cluster.execute("SET TIME ZONE '%s'; ALTER TABLE t SET %s".formatted(zone, layout));
    correctSource();

    run(night).succeeded();

    assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", "2", "2");
  }

  @Test
  void aSubpartitionIsReplacedAgainInTheDaysOfItsTime() throws Exception {
    String layout = "PARTITIONED BY HASH (k) SUBPARTITIONED BY (at::date)";
    cluster.execute(
        "SET TIME ZONE 'UTC'; CREATE TABLE t (k int, at timestamptz) %s; INSERT INTO t VALUES (0, '2027-01-03 20:00')"
            .formatted(layout));
    String night =
        "ALTER TABLE t REPLACE SUBPARTITION ('2027-01-04') AS SELECT k, TIMESTAMPTZ '2027-01-04 01:00Z' FROM source";
    run(night).succeeded();
    cluster.execute("SET TIME ZONE 'Asia/Tokyo'; ALTER TABLE t SET " + layout);
    correctSource();

    run(night).succeeded();

    assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", "2");
    cluster.execute("ALTER TABLE t DROP SUBPARTITION ('2027-01-04')");
    assertThat(cluster.column("SELECT k FROM t")).isEmpty();
  }

  static Stream<Arguments> nightsAndDesigns() {
    return Stream.of(
            "INSERT INTO t SELECT k, 1 FROM source",
            "INSERT INTO t (k) TABLE source; ALTER TABLE t ADD note text",
            "CREATE OR REPLACE TABLE t AS SELECT k, 1 AS day FROM source UNION ALL SELECT 0, 0")
        .flatMap(
            night ->
                Stream.of(
                        "ALTER TABLE t SET PARTITIONED BY HASH (day) SUBPARTITIONED BY (day) SORTED BY (k)",
                        "CREATE INDEX by_k ON t (k); DROP INDEX old",
                        "CREATE INDEX by_k ON t (k); ALTER TABLE t ADD LAYOUT l PARTITIONED BY HASH (day)")
                    .map(design -> Arguments.of(night, design)));
  }

  @ParameterizedTest
  @MethodSource("nightsAndDesigns")
  void laterLayoutsAndIndexesStay(String night, String design) throws Exception {
    createT();
    cluster.execute("CREATE INDEX old ON t (day)");
    run(night).succeeded();
    cluster.execute(design);
    List<String> declared = cluster.column(DESIGN);

    for (String mended : List.of("2", "3")) {
      correctSource();
      run(night).succeeded();
      assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", mended);
      assertThat(cluster.column(DESIGN)).isEqualTo(declared);
    }
  }

  @Test
  void andSoTheyDoIfTheNightsUserIsNotTheOwner() throws Exception {
    createT();
    cluster.execute("GRANT SELECT ON source TO bo; GRANT SELECT, INSERT, DELETE ON t TO bo");
    String bo = cluster.url().replace("admin", "bo");
    Path night =
        Files.writeString(folder.resolve("bo.sql"), "INSERT INTO t SELECT k, 1 FROM source");
    cluster.stowageAt(bo, "run", "--night=monday", night).succeeded();
    cluster.execute("ALTER TABLE t SET PARTITIONED BY RANGE (day) SORTED BY (k)");
    cluster.execute("CREATE INDEX ON t (k); INSERT INTO t VALUES (9, 9)");
    List<String> declared = cluster.column(DESIGN);
    correctSource();

    cluster.stowageAt(bo, "run", "--night=monday", night).succeeded();

    assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", "2", "9");
    assertThat(cluster.column(DESIGN)).isEqualTo(declared);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX by_k ON t (k)",
        "DROP INDEX old",
        "ALTER TABLE t ADD LAYOUT l PARTITIONED BY HASH (day)",
        "ALTER TABLE t SET PARTITIONED BY HASH (day)"
      })
  void aStepThatLoadsAndDeclaresIsReplayed(String design) throws Exception {
    createT();
    cluster.execute("CREATE INDEX old ON t (day)");
    String night = "BEGIN; INSERT INTO t SELECT k, 1 FROM source; %s; COMMIT".formatted(design);
    run(night).succeeded();
    cluster.execute("CREATE INDEX theirs ON t (k, day); INSERT INTO t VALUES (9, 9)");
    List<String> declared = cluster.column(DESIGN);

    for (String mended : List.of("2", "3")) {
      correctSource();
      run(night).succeeded();
      assertThat(cluster.column("SELECT k FROM t")).containsExactly("0", mended, "9");
      assertThat(cluster.column(DESIGN)).isEqualTo(declared);
    }
  }

  @Test
  void aCorrectedLayoutOfTheNightsOwnIsApplied() throws Exception {
    String night =
        "CREATE OR REPLACE TABLE t AS SELECT k, 1 AS day FROM source; ALTER TABLE t SET PARTITIONED BY HASH (%s)";
    run(night.formatted("k")).succeeded();
    correctSource();

    run(night.formatted("day")).succeeded();

    assertThat(cluster.column(DESIGN)).singleElement().asString().contains("day");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GRANT SELECT ON t TO bo | REVOKE SELECT ON t FROM bo
          GRANT SELECT ON ALL TABLES IN SCHEMA public TO bo | REVOKE SELECT ON t FROM bo
          REVOKE SELECT ON t FROM bo | GRANT SELECT ON t TO bo
          COMMENT ON TABLE t IS 'old' | COMMENT ON TABLE t IS 'new'
          COMMENT ON COLUMN t.k IS 'old' | COMMENT ON COLUMN t.k IS NULL
          """)
  void aReplayLeavesWhatOthersHaveSet(String own, String theirs) throws Exception {
    String night = "BEGIN; CREATE OR REPLACE TABLE t AS SELECT k + %d AS k FROM source; %s; COMMIT";
    run(night.formatted(0, own)).succeeded();
    cluster.execute(theirs);
    List<String> attributes = attributes();

    for (int added : List.of(0, 10)) {
      correctSource();
      run(night.formatted(added, own)).succeeded();
      assertThat(attributes()).isEqualTo(attributes);
    }
    assertThat(cluster.column("TABLE t")).containsExactly("13");
  }

  @Test
  void aLongerRetentionKeepsTheVersionFromBeforeTheMend() throws Exception {
    String night = "CREATE OR REPLACE TABLE t AS TABLE source; ALTER TABLE t SET RETENTION '0'";
    run(night).succeeded();
    cluster.execute("ALTER TABLE t SET RETENTION '7 days'");
    correctSource();

    run(night).succeeded();

    assertThat(
            cluster.column(
                "SELECT 1 FROM system.table_history WHERE name = 't' AND kept_until > now() + interval '6 days'"))
        .isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GRANT SELECT ON t TO bo | GRANT SELECT ON t TO cy | cy SELECT
          GRANT SELECT, DELETE ON t TO bo | GRANT SELECT ON t TO bo | bo SELECT
          GRANT SELECT ON t TO bo, cy | GRANT SELECT ON ALL TABLES IN SCHEMA public TO cy | cy SELECT
          COMMENT ON COLUMN t.k IS 'mine' | COMMENT ON TABLE t IS 'mine' | table mine
          BEGIN; INSERT INTO t VALUES (1); GRANT SELECT ON t TO bo; COMMIT | BEGIN; INSERT INTO t VALUES (1); COMMENT ON TABLE t IS 'mine'; COMMIT | table mine
          """)
  void aCorrectedGrantOrCommentIsUndone(String wrong, String right, String left) throws Exception {
    run("CREATE TABLE t AS TABLE source; " + wrong).succeeded();

    run("CREATE TABLE t AS TABLE source; " + right).succeeded();

    assertThat(attributes()).containsExactly(left);
  }

  @Test
  void whatWasThereBeforeTheNightComesBack() throws Exception {
    createT();
    cluster.execute("GRANT SELECT ON t TO bo, cy");
    run("REVOKE SELECT ON t FROM bo").succeeded();

    run("REVOKE SELECT ON t FROM cy").succeeded();

    assertThat(attributes()).containsExactly("bo SELECT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD region int DEFAULT 5",
        "ALTER TABLE t ADD zone int DEFAULT 5; ALTER TABLE t RENAME zone TO region",
        "CREATE OR REPLACE TABLE t AS SELECT k, 5 AS region FROM t"
      })
  void aColumnThatIsAddedAgainKeepsItsViewAndItsComment(String adding) throws Exception {
    createT();
    String night = "INSERT INTO t (k) TABLE source; " + adding;
    run(night).succeeded();
    cluster.execute(
        "CREATE VIEW v AS SELECT k + region AS k FROM t; COMMENT ON COLUMN t.region IS 'theirs'");

    for (String sum : List.of("7", "8")) {
      correctSource();
      run(night).succeeded();
      assertThat(cluster.column("TABLE v")).containsExactly("5", sum);
      assertThat(attributes()).containsExactly("region theirs");
    }
  }

  @Test
  void aCorrectionThatWouldBreakAViewIsRefused() throws Exception {
    createT();
    run("ALTER TABLE t ADD regoin int DEFAULT 5").succeeded();
    cluster.execute("CREATE VIEW v AS SELECT regoin FROM t");

    ExternalProcessRun mend = run("ALTER TABLE t ADD region int DEFAULT 5");

    assertThat(mend.exit()).isEqualTo(1);
    assertThat(mend.out() + mend.err()).contains("would lose a column that \"v\" reads");
    assertThat(cluster.column("TABLE v")).containsExactly("5");
  }

  @Test
  void aCorrectedReplacementFindsTheConstraintsThatTheWrongOneTook() throws Exception {
    cluster.execute(
        "CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0)); INSERT INTO source TABLE source");
    String night = "CREATE OR REPLACE TABLE t AS SELECT k AS %s FROM source";
    run(night.formatted("idd")).succeeded();

    ExternalProcessRun mend = run(night.formatted("id"));
    assertThat(mend.exit()).isEqualTo(1);
    assertThat(mend.out() + mend.err()).contains("23505");

    cluster.execute("CREATE OR REPLACE TABLE source AS SELECT 1 AS k");
    run(night.formatted("id")).succeeded();
    assertThat(cluster.column("SELECT contype FROM pg_constraint WHERE conrelid = 't'::regclass"))
        .contains("c", "p");
  }

  @ParameterizedTest
  @CsvSource({
    "SUBPARTITIONED BY (day), 2, r",
    "SUBPARTITIONED BY (day), 1, r",
    "SORTED BY (k), 2, r",
    "SUBPARTITIONED BY (day), 2, t",
    "SORTED BY (k), 2, t"
  })
  void aMendCatchesUpWithAFeedThatNeverPauses(String layout, int day, String output)
      throws Exception {
    cluster.execute("CREATE TABLE t (k int, day int) PARTITIONED BY HASH (k) " + layout);
    String night =
        output.equals("r")
            ? "INSERT INTO t SELECT -k, 1 FROM source; CREATE TABLE r AS SELECT min(k) AS k FROM t"
            : "INSERT INTO t SELECT k, 1 FROM source; UPDATE t SET k = -k WHERE day = 1 AND k < 10";
    run(night).succeeded();
    var isFed = new AtomicBoolean(true);
    Future<Integer> fed;
    try (ExecutorService feeder = Executors.newSingleThreadExecutor()) {
      fed = feeder.submit(() -> feed(day, isFed));
      try {
        for (String mended : List.of("-2", "-3")) {
          correctSource();
          run(night).succeeded();
          assertThat(cluster.column("SELECT k FROM t WHERE k < 10")).containsExactly(mended);
          assertThat(cluster.column("SELECT min(k) FROM " + output)).containsExactly(mended);
        }
      } finally {
        isFed.set(false);
      }
    }
    assertThat(cluster.column("SELECT count(*) || ' ' || count(DISTINCT k) FROM t WHERE k >= 10"))
        .containsExactly(fed.get() + " " + fed.get());
  }

  private int feed(int day, AtomicBoolean goesOn) throws SQLException {
    int rows = 0;
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (; goesOn.get(); rows++) {
        statement.execute("INSERT INTO t VALUES (%d, %d)".formatted(10 + rows, day));
      }
    }
    return rows;
  }

  private List<String> attributes() throws SQLException {
    List<String> all =
        new ArrayList<>(
            cluster.column(
                "SELECT grantee || ' ' || privilege FROM system.grants WHERE table_name = 't'"));
    all.addAll(
        cluster.column(
            "SELECT coalesce(attname, 'table') || ' ' || description FROM pg_description LEFT JOIN pg_attribute ON attrelid = objoid AND attnum = objsubid WHERE objoid = 't'::regclass"));
    return all;
  }

  private void createT() throws SQLException {
    cluster.execute(
        "CREATE TABLE t (k int, day int) PARTITIONED BY HASH (k); INSERT INTO t VALUES (0, 0)");
  }

  private void correctSource() throws SQLException {
    cluster.execute("UPDATE source SET k = k + 1");
  }

  private ExternalProcessRun run(String night) throws IOException {
    Path file = Files.writeString(folder.resolve("night.sql"), night);
    return cluster.stowage("run", "--night=monday", file);
  }
}
