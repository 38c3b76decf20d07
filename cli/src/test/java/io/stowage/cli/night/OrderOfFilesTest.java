package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.stowage.cli.night.JobDependencyGraph.JobWithDependencies;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job gets the rows of the file that loads its input, or the night says why not. */
final class OrderOfFilesTest {
  private static final String REPORT = "CREATE OR REPLACE TABLE s.report AS TABLE s.staging";
  private static final String STAGING = "CREATE OR REPLACE TABLE s.staging AS TABLE raw";
  private static final String SWAP =
      "INSERT INTO s.next TABLE raw; ALTER TABLE s.staging RENAME TO old; ALTER TABLE s.next RENAME TO staging";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE SCHEMA IF NOT EXISTS s; %s",
        "BEGIN; CREATE SCHEMA IF NOT EXISTS s; %s; COMMIT",
        "GRANT USAGE ON SCHEMA s TO finance; %s",
        "GRANT readers TO finance; %s",
        "%s; GRANT SELECT ON ALL TABLES IN SCHEMA s TO finance",
        "BEGIN; %s; INSERT INTO log VALUES (1); COMMIT",
        "BEGIN; CREATE TABLE IF NOT EXISTS log (k int); %s; INSERT INTO log VALUES (1); COMMIT",
        "CREATE TABLE IF NOT EXISTS s.staging (k int); %s",
        "%s; GRANT SELECT ON s.staging TO finance",
        "INSERT INTO log VALUES (1); %s; UPDATE log SET k = 2"
      })
  void whatEachFileRepeatsDoesNotTurnTheWaitOff(String file) {
    for (FileOrder order : List.of(FileOrder.UNSTATED, FileOrder.DEPENDENCIES)) {
      JobDependencyGraph graph = graph(order, file.formatted(REPORT), file.formatted(STAGING));
      assertWaits(graph, REPORT, STAGING);
      assertThat(graph.turnedFiles()).singleElement().asString().contains("waits for the later");
    }
  }

  @Test
  void aJobPassesNoDeclarationThatItNeeds() {
    JobDependencyGraph graph =
        graph(
            FileOrder.UNSTATED,
            "CREATE SCHEMA IF NOT EXISTS s; " + REPORT,
            "BEGIN; CREATE SCHEMA IF NOT EXISTS fresh; CREATE TABLE fresh.a AS TABLE s.staging; COMMIT",
            "CREATE TABLE fresh.b (k int)",
            "CREATE SCHEMA IF NOT EXISTS s; " + STAGING);
    assertWaits(graph, "fresh.b", "fresh.a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BEGIN; %s; UPDATE log SET k = 1; COMMIT | BEGIN; %s; UPDATE log SET k = 2; COMMIT | 1.sql:1 must follow 0.sql:1, since both use log
          BEGIN; %s; INSERT INTO log VALUES (1); COMMIT | BEGIN; %s; INSERT INTO log SELECT max(k) + 1 FROM log; COMMIT | since both use log
          %s, u | BEGIN; %s; DELETE FROM u WHERE k = 1; COMMIT | since both use u
          %s; GRANT SELECT ON ALL TABLES IN SCHEMA s TO finance | %s | no job can pass 0.sql:1
          %s; REVOKE USAGE ON SCHEMA s FROM finance | %s; REVOKE USAGE ON SCHEMA s FROM finance | no job can pass 0.sql:1
          """)
  void aWaitThatCannotBeKeptIsRefused(String first, String second, String reason) {
    String report = first.formatted("CREATE OR REPLACE TABLE s.report AS SELECT * FROM s.staging");
    String staging = second.formatted(STAGING);
    for (FileOrder order : List.of(FileOrder.UNSTATED, FileOrder.DEPENDENCIES)) {
      assertThatThrownBy(() -> graph(order, report, staging))
          .hasMessageContainingAll(
              "0.sql:1 reads s.staging", reason, "--order given", "name 1.sql before 0.sql");
    }
    assertWaits(graph(FileOrder.GIVEN, staging, report), "s.report", STAGING);
  }

  @Test
  void soIsACircleOfSeveralWaits() {
    assertThatThrownBy(
            () ->
                graph(
                    FileOrder.UNSTATED,
                    "CREATE OR REPLACE TABLE a AS TABLE b",
                    "CREATE OR REPLACE TABLE b AS TABLE c",
                    "CREATE OR REPLACE TABLE c AS TABLE a"))
        .hasMessageContaining("--order given");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE s.staging; INSERT INTO s.staging TABLE raw",
        "TRUNCATE other, s.staging; INSERT INTO s.staging TABLE raw",
        "DELETE FROM s.staging; INSERT INTO s.staging TABLE raw",
        "DELETE FROM s.staging WHERE true; INSERT INTO s.staging TABLE raw",
        "DELETE FROM s.staging WHERE 1 = 1; INSERT INTO s.staging TABLE raw",
        "BEGIN; TRUNCATE s.staging; INSERT INTO s.staging TABLE raw; COMMIT",
        "CREATE TABLE IF NOT EXISTS s.staging (k int); TRUNCATE s.staging; INSERT INTO s.staging TABLE raw",
        "INSERT INTO archive TABLE s.staging; TRUNCATE s.staging; INSERT INTO s.staging TABLE raw",
        "TRUNCATE s.staging; INSERT INTO s.staging TABLE raw; DELETE FROM s.staging WHERE k < 0",
        "CREATE TABLE s.next AS TABLE raw; ALTER TABLE s.staging RENAME TO old; ALTER TABLE s.next RENAME TO staging",
        "CREATE TABLE s.next (LIKE s.staging); " + SWAP,
        "CREATE TABLE s.next AS TABLE s.staging WITH NO DATA; " + SWAP,
        "CREATE TABLE s.next AS SELECT * FROM s.staging LIMIT 0; " + SWAP,
        "CREATE TABLE s.next AS SELECT * FROM s.staging WHERE 1 = 0; " + SWAP,
        "CREATE TABLE s.next (LIKE s.staging) | INSERT INTO s.next TABLE raw; CREATE OR REPLACE TABLE s.staging AS TABLE s.next",
        "CREATE TEMP TABLE x (LIKE s.staging); INSERT INTO x TABLE raw; DELETE FROM s.staging; INSERT INTO s.staging TABLE x",
        "CREATE SCHEMA s; CREATE TABLE s.staging AS TABLE raw",
        "CREATE TABLE next.staging AS TABLE raw; ALTER SCHEMA s RENAME TO old; ALTER SCHEMA next RENAME TO s",
        "TRUNCATE s.staging | INSERT INTO s.staging TABLE raw",
        "GRANT SELECT ON s.staging TO finance | " + STAGING,
        "CREATE TABLE IF NOT EXISTS s.staging (k int) | " + STAGING,
        "DELETE FROM s.staging WHERE k < 0 | " + STAGING
      })
  void toEmptyAndRefillATableIsToReplaceIt(String files) {
    for (FileOrder order : List.of(FileOrder.UNSTATED, FileOrder.DEPENDENCIES)) {
      List<JobWithDependencies> steps = graph(order, (REPORT + "|" + files).split("\\|")).steps();
      assertThat(steps.getLast().job().file()).isEqualTo("0.sql");
      assertThat(steps.getLast().needs()).contains(steps.size() - 2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE TABLE IF NOT EXISTS s.staging (k int) | TRUNCATE s.staging; INSERT INTO s.staging TABLE raw
          ALTER TABLE s.staging ADD COLUMN IF NOT EXISTS n int | CREATE OR REPLACE TABLE s.staging AS TABLE raw
          DROP TABLE IF EXISTS s.staging | CREATE TABLE s.staging AS TABLE raw
          TRUNCATE s.staging | INSERT INTO s.staging TABLE raw
          """)
  void anEarlierFileThatOnlyPreparesTheTableDoesNotLoadIt(String first, String last) {
    assertWaits(graph(FileOrder.UNSTATED, first, REPORT, last), REPORT, "TABLE raw");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO archive TABLE t | TRUNCATE t; INSERT INTO t TABLE raw
          MERGE INTO archive a USING t ON a.k = t.k WHEN MATCHED THEN DELETE | DELETE FROM t; INSERT INTO t TABLE raw
          CREATE TABLE report AS TABLE t | DROP TABLE t; CREATE TABLE t AS TABLE raw
          CREATE TABLE report AS TABLE s.t | DROP SCHEMA s CASCADE; CREATE SCHEMA s; CREATE TABLE s.t AS TABLE raw
          """)
  void aReloadAfterWhatMaySaveTheOldRowsNeedsAStatedOrder(String reader, String load) {
    assertThatThrownBy(() -> graph(FileOrder.UNSTATED, reader, load))
        .hasMessageContainingAll("--order given", "--order dependencies");
    assertWaits(graph(FileOrder.DEPENDENCIES, reader, load), reader, "TABLE raw");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE OR REPLACE TABLE s.staging AS TABLE s.report | makes it from its old rows
          TRUNCATE s.staging; INSERT INTO s.staging TABLE s.report | makes it from its old rows
          BEGIN; CREATE TEMP TABLE x AS TABLE s.staging; TRUNCATE s.staging; INSERT INTO s.staging TABLE x; COMMIT | makes it from its old rows
          COPY s.report TO '/lake/r.csv'; CREATE OR REPLACE TABLE s.staging AS SELECT * FROM read_csv('/lake/r.csv') | makes it from its old rows
          DELETE FROM s.staging WHERE day = 1; INSERT INTO s.staging TABLE raw | writes it
          """)
  void aReaderOfTheOldRowsIsNamed(String load, String deed) {
    JobDependencyGraph graph = graph(FileOrder.UNSTATED, REPORT, load);
    assertThat(graph.steps().getFirst().job().file()).isEqualTo("0.sql");
    assertThat(graph.turnedFiles())
        .containsExactly("0.sql:1 reads s.staging before the later 1.sql:1 " + deed);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REFRESH MATERIALIZED VIEW total",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS TABLE s.staging"
      })
  void aRefreshWaitsWhoeverReadsItsView(String refresh) {
    String dashboard = "CREATE OR REPLACE TABLE dashboard AS TABLE total";
    for (List<String> files : Collections2.permutations(List.of(dashboard, refresh, STAGING))) {
      JobDependencyGraph graph = graph(FileOrder.UNSTATED, files.toArray(String[]::new));
      assertWaits(graph, refresh, STAGING);
      assertWaits(graph, dashboard, refresh);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sales RENAME TO former",
        "DELETE FROM sales WHERE day = 1",
        "UPDATE sales SET k = 0",
        "TRUNCATE sales",
        "DROP TABLE sales",
        "ALTER TABLE sales DROP COLUMN k",
        "CREATE OR REPLACE TABLE sales (k int)",
        "CREATE OR REPLACE TABLE sales AS TABLE base WITH NO DATA",
        "CREATE OR REPLACE TABLE sales AS SELECT * FROM sales WHERE day <> 1",
        "CREATE OR REPLACE TABLE sales AS TABLE base; INSERT INTO sales TABLE delivery"
      })
  void nothingIsTakenAwayAfterAStatementOfTheFileHasFailed(String removal) {
    List<JobWithDependencies> steps =
        graph(FileOrder.UNSTATED, "SELECT 1", "CREATE TABLE delivery AS TABLE raw; " + removal)
            .steps();
    assertThat(steps.get(2).prerequisites()).containsExactly(1);
    assertThat(steps.get(2).awaited()).containsExactly(1);
  }

  @Test
  void butOtherStatementsGoOnBesideIt() {
    String file =
        "TRUNCATE a; CREATE OR REPLACE TABLE b AS TABLE raw; INSERT INTO c TABLE raw; CREATE TEMP TABLE x AS TABLE raw; INSERT INTO d TABLE x";
    assertThat(graph(FileOrder.UNSTATED, file).steps()).allMatch(step -> step.awaited().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET ROLE west; SET search_path = \"$user\", public; INSERT INTO t VALUES (1)",
        "SET ROLE west; RESET ALL; SET search_path = \"$user\"; INSERT INTO t VALUES (1)",
        "SET search_path = \"$user\"; BEGIN; SET LOCAL ROLE west; INSERT INTO t VALUES (1); COMMIT"
      })
  void theUsersSchemaIsThatOfTheRole(String load) {
    assertWaits(
        graph(FileOrder.UNSTATED, load, "CREATE TABLE report AS TABLE west.t"), "report", "INSERT");
  }

  /** Each file would otherwise wait for all the others. */
  @Test
  void aLargeNightInReverseHasFewEdges() {
    List<JobWithDependencies> steps =
        graph(
                FileOrder.UNSTATED,
                IntStream.range(0, 3000)
                    .mapToObj(
                        number ->
                            "CREATE SCHEMA IF NOT EXISTS s; BEGIN; CREATE OR REPLACE TABLE s.t%d AS TABLE s.t%d; INSERT INTO log VALUES (1); COMMIT; GRANT SELECT ON ALL TABLES IN SCHEMA s TO finance"
                                .formatted(number, number + 1))
                    .toArray(String[]::new))
            .steps();
    assertThat(steps.stream().filter(step -> step.job().statements().size() > 1))
        .extracting(step -> step.job().file())
        .containsExactlyElementsOf(
            IntStream.range(0, 3000).mapToObj(number -> (2999 - number) + ".sql").toList());
    assertThat(steps.stream().mapToInt(step -> step.awaited().size()).sum())
        .isLessThan(5 * steps.size());
  }

  @Test
  void aRandomNightIsRefusedOrLetsNoReaderMissAReplacementInSilence() {
    List<String> forms =
        List.of(
            "CREATE OR REPLACE TABLE %s AS TABLE %s",
            "CREATE OR REPLACE TABLE %s AS TABLE %s",
            "TRUNCATE %1$s; INSERT INTO %1$s TABLE %2$s",
            "BEGIN; CREATE OR REPLACE TABLE %s AS TABLE %s; INSERT INTO log VALUES (1); COMMIT",
            "INSERT INTO %s TABLE %s",
            "UPDATE %s SET k = (SELECT max(k) FROM %s)",
            "CREATE TABLE IF NOT EXISTS %s (LIKE %s)",
            "CREATE SCHEMA IF NOT EXISTS s; GRANT SELECT ON %s, %s TO finance",
            "GRANT USAGE ON SCHEMA s TO finance; DROP TABLE IF EXISTS %s",
            "COPY %s TO '/lake/%s.csv'; SELECT * FROM system.tables");
    int turned = 0;
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      String[] files = new String[2 + random.nextInt(4)];
      Arrays.setAll(
          files,
          _ ->
              random
                  .ints(1 + random.nextInt(2), 0, forms.size())
                  .mapToObj(
                      it ->
                          forms
                              .get(it)
                              .formatted("s.t" + random.nextInt(6), "s.t" + random.nextInt(6)))
                  .collect(Collectors.joining(";\n")));
      try {
        turned += checkSequence(files) ? 1 : 0;
      } catch (StowageException e) {
        assertThat(e).hasMessageContaining("add --order given");
      }
    }
    assertThat(turned).isGreaterThan(100);
  }

  /** Says whether any file waits. */
  private static boolean checkSequence(String[] files) {
    JobDependencyGraph graph = graph(FileOrder.DEPENDENCIES, files);
    List<StatementUse> uses = graph.objects().statements();
    String notices = String.join("\n", graph.turnedFiles());
    for (StatementUse first : uses) {
      for (StatementUse second : uses.subList(first.position(), uses.size())) {
        boolean isTurned =
            graph.inOrder().indexOf(second.job()) < graph.inOrder().indexOf(first.job());
        boolean isOwnFile = first.file().equals(second.file());
        for (String table : second.changes().keySet()) {
          List<StatementUse> writers =
              uses.stream().filter(it -> !it.changeOf(table).isUnseen()).toList();
          boolean isFirstReplacement =
              writers.equals(List.of(second)) && second.changeOf(table) == ObjectChange.MAKES;
          if (!isOwnFile && first.rowsUsed().contains(table) && isFirstReplacement) {
            assertThat(isTurned || notices.contains("before the later " + second.file()))
                .as("%s", List.of(files))
                .isTrue();
          } else if (writers.containsAll(List.of(first, second)) && !table.equals("log")) {
            boolean bothAppend =
                first.changeOf(table) == ObjectChange.APPENDS
                    && second.changeOf(table) == ObjectChange.APPENDS;
            assertThat(isTurned && (isOwnFile || !bothAppend)).as("%s", List.of(files)).isFalse();
          }
        }
      }
    }
    return notices.contains("waits");
  }

  private static void assertWaits(JobDependencyGraph graph, String later, String earlier) {
    List<JobWithDependencies> steps = graph.steps();
    assertThat(
            Traverser.<Integer>forGraph(step -> steps.get(step).prerequisites())
                .breadthFirst(Iterables.indexOf(steps, it -> it.job().script().contains(later))))
        .contains(Iterables.indexOf(steps, it -> it.job().script().contains(earlier)));
  }

  /** All objects exist but the schema {@code fresh}, and {@code total} is a materialized view. */
  private static JobDependencyGraph graph(FileOrder order, String... files) {
    List<ScriptJob> jobs = new ArrayList<>();
    for (int file = 0; file < files.length; file++) {
      jobs.addAll(JobFileParser.parse(file + ".sql", "/" + file, files[file]));
    }
    var cluster =
        new ClusterNames(
            "ana", "public", ImmutableMultimap.of("total", "s.staging"), Set.of(), Map.of());
    return JobDependencyGraph.of(
        jobs,
        cluster,
        _ -> new IcebergIdentities.Identity.Missing(),
        order,
        name -> !name.startsWith("fresh."));
  }
}
