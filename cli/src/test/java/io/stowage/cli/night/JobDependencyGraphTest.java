package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.stowage.cli.night.IcebergIdentities.Identity;
import io.stowage.cli.night.JobDependencyGraph.JobWithDependencies;
import io.stowage.sql.lexer.IcebergTableReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobDependencyGraphTest {
  private static final Multimap<String, String> NO_VIEWS = ImmutableMultimap.of();
  private static final String SAVE = "INSERT INTO archive SELECT * FROM t;";

  @Test
  void aJobWaitsOnlyForTheWritersOfWhatItReads() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; CREATE TABLE b AS TABLE base; CREATE TABLE c AS SELECT * FROM a, base"))
        .containsExactly("a [] []", "b [] []", "c [0] []");
  }

  @Test
  void jobsThatTouchTheSameExternalFilesKeepTheirOrder() {
    String script =
        "CREATE TABLE a AS SELECT * FROM read_csv('/x/out/*.csv'); COPY b TO 'file:///x/out' (OVERWRITE); COPY b TO '/x/ours'; CREATE TABLE c AS SELECT * FROM read_parquet('/x/ou?')";
    assertThat(steps(NO_VIEWS, script))
        .extracting(step -> step.needs() + " " + step.follows())
        .containsExactly("[] []", "[] [0]", "[] []", "[1, 2] []");
  }

  @Test
  void jobsThatTouchTheSameIcebergTableKeepTheirOrder() {
    String script =
        "CREATE TABLE a AS SELECT * FROM lake.db.t; INSERT INTO lake.db.t TABLE b; INSERT INTO lake.db.tt TABLE b; CREATE TABLE c AS SELECT * FROM read_iceberg('lake', 'db.t')";
    assertThat(steps(NO_VIEWS, script))
        .extracting(step -> step.needs() + " " + step.follows())
        .containsExactly("[] []", "[] [0]", "[] []", "[1] []");
  }

  @Test
  void aReaderWaitsForALaterFileThatCreatesAndFillsAnIcebergTable() {
    for (String table : List.of("lake.db.t", "read_iceberg('lake', 'db.t')")) {
      assertThat(
              steps(
                  NO_VIEWS,
                  "INSERT INTO lake.db.u SELECT * FROM " + table,
                  "CREATE TABLE lake.db.t AS TABLE b; INSERT INTO lake.db.t TABLE c"))
          .extracting(step -> step.job().file() + " " + step.needs())
          .containsExactly("1.sql []", "1.sql [0]", "0.sql [1]");
    }
  }

  @Test
  void aReaderOfAnIcebergTableWaitsNeitherForALaterAppendNorForItsOwnOutput() {
    for (String later :
        List.of("INSERT INTO lake.db.t TABLE b", "CREATE TABLE lake.db.t AS TABLE a")) {
      assertThat(steps(NO_VIEWS, "CREATE TABLE a AS SELECT * FROM lake.db.t", later))
          .extracting(step -> step.job().file() + " " + step.follows())
          .containsExactly("0.sql []", "1.sql [0]");
    }
  }

  @Test
  void jobsWaitThroughViewsSchemasAndRenames() {
    String script =
        "CREATE SCHEMA s; CREATE TABLE s.a (n INTEGER); ALTER TABLE s.a RENAME TO b; CREATE TABLE c AS TABLE stored; INSERT INTO s.b VALUES (1)";
    assertThat(steps(ImmutableMultimap.of("stored", "s.b"), script))
        .extracting(step -> new TreeSet<>(step.needs()) + " " + step.follows())
        .containsExactly("[] []", "[0] []", "[0, 1] []", "[0, 2] []", "[0, 2] [3]");
  }

  @Test
  void aWriterWaitsForEarlierReadersAndWriters() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; INSERT INTO base SELECT * FROM base; CREATE TABLE b AS TABLE base; DROP TABLE base"))
        .containsExactly("a [] []", "base [] [0]", "b [1] []", "base [1] [0, 1, 2]");
  }

  @Test
  void theWritersOfAMissingTableGoFirstButNotItsFinalDrop() {
    assertThat(
            order(
                "CREATE TABLE c AS TABLE b",
                "CREATE TABLE b AS TABLE a",
                "CREATE TABLE a (n INTEGER)",
                "INSERT INTO a VALUES (1); DROP TABLE a"))
        .containsExactly("a [] []", "a [0] []", "b [1] []", "c [2] []", "a [1] [2]");
  }

  @Test
  void aResumedNightKeepsItsOrderThoughSomeOfItsTablesExist() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base",
                "CREATE TABLE base (n INTEGER); INSERT INTO base VALUES (1)"))
        .containsExactly("base [] []", "base [0] []", "a [1] []");
  }

  @Test
  void aReaderWaitsForTheJobsThatReplaceItsInput() {
    assertThat(
            order(
                "CREATE OR REPLACE TABLE a AS TABLE base; CREATE OR REPLACE TABLE b AS SELECT * FROM a, base",
                "CREATE OR REPLACE TABLE base AS TABLE raw"))
        .containsExactly("base [] []", "a [0] []", "b [0, 1] []");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SAVE + "CREATE OR REPLACE TABLE t AS TABLE raw",
        "BEGIN; CREATE TABLE t AS TABLE raw; UPDATE t SET k = k + 1; COMMIT"
      })
  void aReaderWaitsAlsoForAFileThatSavesOrEditsWhatItMakes(String file) {
    assertThat(order("CREATE TABLE a AS TABLE t", file).getLast()).startsWith("a ");
  }

  @Test
  void aReaderOfWhatALaterFileMayDropAndThenCreatesIsRefused() {
    assertThatThrownBy(
            () ->
                order(
                    "CREATE TABLE a AS TABLE base",
                    "DROP TABLE IF EXISTS base; INSERT INTO raw VALUES (1); CREATE TABLE base AS TABLE raw"))
        .hasMessageStartingWith("0.sql:1 reads base, which 1.sql:1 drops");
    assertThat(
            order(
                "DROP VIEW IF EXISTS v",
                "DROP TABLE IF EXISTS t; CREATE TABLE t (k int); CREATE VIEW v AS TABLE t"))
        .containsExactly("v [] []", "t [] [0]", "t [1] []", "v [0, 2] []");
  }

  @Test
  void aTableMadeFromItsOwnRowsIsReadInTheOrderGiven() {
    assertThat(
            order(SAVE, "CREATE TABLE next AS TABLE t", "CREATE OR REPLACE TABLE t AS TABLE next"))
        .containsExactly("archive [] []", "next [] []", "t [1] [0, 1]");
    assertThat(order("CREATE TABLE a AS TABLE base", "CREATE OR REPLACE TABLE base AS TABLE base"))
        .containsExactly("a [] []", "base [] [0]");
    assertThat(
            order("CREATE TABLE a AS TABLE base", "DROP TABLE base; CREATE TABLE base AS TABLE a"))
        .containsExactly("a [] []", "base [] [0]", "base [0, 1] []");
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base",
                "CREATE TABLE b AS TABLE base; CREATE OR REPLACE TABLE base AS TABLE b"))
        .containsExactly("a [] []", "b [] []", "base [1] [0, 1]");
  }

  @Test
  void jobsThatNeedEachOtherKeepTheOrderGiven() {
    assertThat(order("CREATE TABLE a AS TABLE b", "CREATE TABLE b AS TABLE a"))
        .containsExactly("a [] []", "b [0] [0]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE TABLE t AS SELECT 9 AS k",
        "DROP TABLE IF EXISTS t; CREATE TABLE t (k int)",
        "CREATE TABLE IF NOT EXISTS t (k int); TRUNCATE t"
      })
  void theStatementsOfOneFileKeepTheirOrder(String destroyer) {
    assertThat(order(SAVE + destroyer)).startsWith("archive [] []", "t [] [0]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; CREATE TABLE t (k int)",
        "CREATE TABLE IF NOT EXISTS t (k int); TRUNCATE t",
        "CREATE TABLE IF NOT EXISTS t (k int); DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (1)",
        "SET search_path = stage; CREATE TABLE t (k int); DELETE FROM public.t",
        "SET search_path = stage, public; CREATE TABLE t (k int); DELETE FROM public.t",
        "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); TRUNCATE t"
      })
  void aLaterFileTakesRowsAwayOnlyOnceTheirReaderIsDone(String file) {
    List<JobWithDependencies> steps = steps(NO_VIEWS, SAVE, file);
    int reader = Iterables.indexOf(steps, step -> step.job().file().equals("0.sql"));

    assertThat(steps.stream().filter(step -> step.job().destroys()))
        .isNotEmpty()
        .allSatisfy(step -> assertThat(step.prerequisites()).contains(reader));
  }

  /** An ordinary user's path has two schemas. */
  @Test
  void filesInNoOrderAreSortedUnderAPathOfSeveralSchemasToo() {
    String path = "SET search_path = \"$user\", public; ";
    String producer = path + "CREATE OR REPLACE TABLE a AS SELECT 1; INSERT INTO a VALUES (2)";

    assertThat(steps(NO_VIEWS, path + "CREATE TABLE b AS TABLE a", producer))
        .extracting(step -> step.job().file())
        .containsExactly("1.sql", "1.sql", "0.sql");
    assertThat(steps(NO_VIEWS, path + "CREATE TABLE b AS TABLE a UNION TABLE public.a", producer))
        .as("the user has no schema, so both names mean the new table")
        .extracting(step -> step.job().file())
        .containsExactly("1.sql", "1.sql", "0.sql");
    assertThatThrownBy(
            () ->
                order(
                    "CREATE SCHEMA ana",
                    path + "CREATE TABLE b AS TABLE a UNION TABLE public.a",
                    producer))
        .hasMessageStartingWith("1.sql:1 reads ana.a, which 2.sql:1 makes later, but");
  }

  @Test
  void aJobThatOnlyAddsRowsNeedsItsEarlierReadersToo() {
    assertThat(steps(NO_VIEWS, SAVE + "INSERT INTO t VALUES (1)").getLast().prerequisites())
        .containsExactly(0);
  }

  @Test
  void aViewIsFollowedThroughTheRenameOfItsTablesSchema() {
    String script =
        "ALTER SCHEMA sales RENAME TO trade; INSERT INTO trade.t VALUES (1); CREATE TABLE report AS TABLE v";
    assertThat(steps(ImmutableMultimap.of("v", "sales.t"), script).getLast().needs()).contains(1);
  }

  @Test
  void aTableIsDroppedAfterItsViewsHoweverTheyAreDropped() {
    var views = ImmutableMultimap.of("v", "u", "app.w", "u", "both", "u", "both", "x");
    String script = "DROP VIEW v; DROP SCHEMA app CASCADE; DROP TABLE x CASCADE; DROP TABLE u";
    assertThat(steps(views, script).getLast().follows()).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aSetWithinATransactionIsNeededByTheRestOfItsFile() {
    assertThat(steps(NO_VIEWS, "BEGIN; SET search_path = s; TRUNCATE a; COMMIT; TRUNCATE b"))
        .extracting(JobWithDependencies::needs)
        .containsExactly(Set.of(), Set.of(0));
  }

  @Test
  void aQueryOfSystemTablesKeepsItsPlaceInItsFile() {
    assertThat(order("TRUNCATE a; CREATE TABLE sizes AS TABLE system.tables; TRUNCATE b"))
        .containsExactly("a [] []", "sizes [] [0]", "b [] [1]");
  }

  @Test
  void aQueryOfSystemTablesRunsAloneButNeedsNoOtherFileToSucceed() {
    List<JobWithDependencies> steps =
        steps(
            NO_VIEWS,
            "TRUNCATE a; TRUNCATE b",
            "CREATE OR REPLACE TABLE sizes AS TABLE system.tables",
            "TRUNCATE c");

    assertThat(steps)
        .extracting(JobWithDependencies::turn)
        .containsExactly(Set.of(), Set.of(), Set.of(0, 1), Set.of(2));
    assertThat(steps)
        .extracting(JobWithDependencies::prerequisites)
        .containsExactly(Set.of(), Set.of(0), Set.of(), Set.of());
  }

  @Test
  void anyFolderMayBeginAPathAndALinkMayLeadToANewOne(@TempDir Path lake) throws IOException {
    Files.createSymbolicLink(lake.resolve("current"), Path.of("day"));
    String script =
        """
        COPY t TO '%1$s/day'; COPY t TO '/.snap/t.csv'; COPY t TO '/$/t.csv';
        CREATE TABLE a AS SELECT * FROM read_parquet('%1$s/current/*.parquet');
        CREATE TABLE b AS SELECT * FROM read_csv('/.snap/t.csv') x, read_csv('/./$/t.csv') y WHERE s ~ '/.*'"""
            .formatted(lake);
    assertThat(steps(NO_VIEWS, script))
        .extracting(JobWithDependencies::needs)
        .containsExactly(Set.of(), Set.of(), Set.of(), Set.of(0), Set.of(1, 2));
  }

  @Test
  void aTextThatNobodyWritesToOrdersNothing() {
    String condition = " WHERE s LIKE '/api/%' OR s = '" + "/9j".repeat(200_000) + "'";
    assertThat(
            steps(
                NO_VIEWS,
                "COPY (SELECT * FROM a" + condition + ") TO '/lake/a.csv'",
                "CREATE OR REPLACE TABLE a AS SELECT * FROM u" + condition))
        .extracting(step -> step.job().file())
        .containsExactly("1.sql", "0.sql");
  }

  @Test
  void aPatternIsNoUrl() {
    assertThat(
            steps(
                NO_VIEWS,
                "COPY t TO '/lake/t.csv'; CREATE TABLE a AS SELECT regexp_replace(s, '/[^/]*$', '') FROM u"))
        .allMatch(step -> step.needs().isEmpty());
  }

  @Test
  void aUrlIsTheSameWithTwoSlashes() {
    assertThat(
            steps(
                NO_VIEWS,
                "COPY t TO '//lake/n.parquet'; CREATE TABLE a AS SELECT * FROM read_parquet('/lake/n.parquet')"))
        .extracting(JobWithDependencies::needs)
        .containsExactly(Set.of(), Set.of(0));
  }

  @Test
  void aUrlIsTheSameThroughALinkToItsFolder(@TempDir Path lake) throws IOException {
    Files.createSymbolicLink(lake.resolve("current"), Files.createDirectory(lake.resolve("day")));
    String script =
        """
        COPY t TO '%1$s/day/new/n.parquet';
        CREATE TABLE a AS SELECT * FROM read_parquet('%1$s/current/new/*.parquet');
        CREATE TABLE b AS SELECT * FROM read_parquet('%1$s/current/other.parquet')"""
            .formatted(lake);
    assertThat(steps(NO_VIEWS, script))
        .extracting(JobWithDependencies::needs)
        .containsExactly(Set.of(), Set.of(0), Set.of());
  }

  @Test
  void anIcebergTableIsKnownByItsUuid() {
    String night =
        "INSERT INTO lake.db.t VALUES (2); CREATE TABLE n AS TABLE alias.db.t; INSERT INTO lake.db.t VALUES (3)";
    for (Identity both :
        List.of(new Identity.Known("1"), new Identity.Missing(), new Identity.Unknown())) {
      List<JobWithDependencies> steps = steps(NO_VIEWS, _ -> both, night);
      assertThat(steps.get(1).needs()).containsExactly(0);
      assertThat(steps.get(2).prerequisites()).containsExactlyInAnyOrder(0, 1);
    }
    assertThat(steps(NO_VIEWS, table -> new Identity.Known(table.location()), night))
        .extracting(JobWithDependencies::prerequisites)
        .containsExactly(Set.of(), Set.of(), Set.of(0));
  }

  @Test
  void aPossibleAliasDoesNotKeepAJobFromWaitingForALaterFile() {
    assertThat(
            steps(
                NO_VIEWS,
                _ -> new Identity.Missing(),
                "CREATE TABLE prod.db.t AS TABLE stage.db.t",
                "CREATE TABLE stage.db.t AS SELECT 1 AS k"))
        .extracting(step -> step.job().file() + step.needs())
        .containsExactly("1.sql[]", "0.sql[0]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DROP INDEX i", "DROP INDEX i, j", "ALTER INDEX i RENAME TO j", "UNDROP TABLE m"})
  void aStatementOfUnknownEffectKeepsItsPlaceAgainstAllOthers(String statement) {
    assertThat(steps(NO_VIEWS, "TRUNCATE a; TRUNCATE b", statement, "INSERT INTO c VALUES (1)"))
        .extracting(JobWithDependencies::prerequisites)
        .containsExactly(Set.of(), Set.of(0), Set.of(0, 1), Set.of(2));
    assertThatThrownBy(
            () -> order("CREATE TABLE r AS TABLE u", statement, "CREATE TABLE u (k int)"))
        .hasMessageContaining("no job can pass 1.sql:1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UNDROP TABLE m; INSERT INTO t VALUES (1); REFRESH MATERIALIZED VIEW m",
        "TRUNCATE a; INSERT INTO b SELECT * FROM t FOR VERSION AS OF 5; DROP TABLE t PURGE",
        "ALTER TABLE t RENAME TO u; INSERT INTO b SELECT * FROM t FOR VERSION AS OF 5; DROP TABLE u PURGE",
        "TRUNCATE a; INSERT INTO t VALUES (1); INSERT INTO b SELECT * FROM t FOR TIMESTAMP AS OF now()",
        "TRUNCATE a; COPY t TO '/lake/n/t.csv'; INSERT INTO b SELECT * FROM read_csv(format('/lake/%s/t.csv', 'n'))"
      })
  void anInputThatIsNotNamedPlainlyOrdersJobsToo(String night) {
    assertThat(steps(NO_VIEWS, night).getLast().prerequisites()).contains(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SAVE,
        "COPY t TO '/lake/t.csv'",
        "CREATE TABLE s AS TABLE t; INSERT INTO archive TABLE s"
      })
  void aFileThatMayBeSavingTheOldRowsNeedsAStatedOrder(String save) {
    for (String load :
        List.of(
            "CREATE OR REPLACE TABLE t AS TABLE raw",
            "CREATE TABLE IF NOT EXISTS t (k int); INSERT INTO t VALUES (1)")) {
      assertThatThrownBy(() -> order(save, load))
          .hasMessageContainingAll("--order given", "--order dependencies");
      assertThat(graph(FileOrder.GIVEN, save, load).steps().getFirst().job().file())
          .isEqualTo("0.sql");
      JobDependencyGraph turned = graph(FileOrder.DEPENDENCIES, save, load);
      assertThat(turned.steps().getLast().job().file()).isEqualTo("0.sql");
      assertThat(turned.turnedFiles())
          .singleElement()
          .asString()
          .startsWith("0.sql:1 waits for the later 1.sql:1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS u (k int); INSERT INTO u VALUES (1); DELETE FROM u WHERE k < 0",
        "CREATE TABLE IF NOT EXISTS u (k int); TRUNCATE u; INSERT INTO u VALUES (1)",
        "CREATE OR REPLACE TABLE u AS TABLE raw; CREATE OR REPLACE TABLE u AS SELECT DISTINCT * FROM u",
        "CREATE MATERIALIZED VIEW u AS TABLE raw WITH NO DATA; REFRESH MATERIALIZED VIEW u",
        "CREATE MATERIALIZED VIEW IF NOT EXISTS u AS TABLE raw; REFRESH MATERIALIZED VIEW u"
      })
  void aReaderWaitsForAllOfAnotherFilesLoad(String load) {
    List<JobWithDependencies> steps = steps(NO_VIEWS, "CREATE TABLE report AS TABLE u", load);
    assertThat(steps.getLast().job().file()).isEqualTo("0.sql");
    assertThat(steps.getLast().needs()).contains(steps.size() - 2);
  }

  @Test
  void aReaderOfAViewThatALaterFileMakesAnewNeedsAStatedOrder() {
    String load = "DROP MATERIALIZED VIEW IF EXISTS t; CREATE MATERIALIZED VIEW t AS TABLE raw";

    assertThatThrownBy(() -> order("CREATE TABLE report AS TABLE t", load))
        .hasMessageContainingAll("--order given", "--order dependencies");
  }

  private static List<JobWithDependencies> steps(Multimap<String, String> views, String... files) {
    return steps(views, table -> new Identity.Known(table.toString()), files);
  }

  private static List<JobWithDependencies> steps(
      Multimap<String, String> views,
      Function<IcebergTableReference, Identity> identityOf,
      String... files) {
    return graph(views, identityOf, FileOrder.UNSTATED, files).steps();
  }

  private static JobDependencyGraph graph(FileOrder order, String... files) {
    return graph(NO_VIEWS, _ -> new Identity.Missing(), order, files);
  }

  /** Of all tables, only {@code t} exists. */
  private static JobDependencyGraph graph(
      Multimap<String, String> views,
      Function<IcebergTableReference, Identity> identityOf,
      FileOrder order,
      String... files) {
    List<ScriptJob> jobs = new ArrayList<>();
    for (int file = 0; file < files.length; file++) {
      jobs.addAll(JobFileParser.parse(file + ".sql", "/" + file, files[file]));
    }
    var cluster = new ClusterNames("ana", "public", views, views.keySet(), Map.of());
    return JobDependencyGraph.of(jobs, cluster, identityOf, order, "t"::equals);
  }

  /** Each step's target, what it needs and what it follows. */
  private static List<String> order(String... files) {
    return steps(NO_VIEWS, files).stream()
        .map(
            step ->
                step.job().title().split(" ", 2)[0]
                    + " "
                    + new TreeSet<>(step.needs())
                    + " "
                    + new TreeSet<>(step.follows()))
        .toList();
  }
}
