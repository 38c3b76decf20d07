package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMultimap;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class JobDependencyGraphTest {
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
    assertThat(JobDependencyGraph.of(ScriptJob.allIn("night.sql", script)))
        .extracting(step -> step.needs() + " " + step.follows())
        .containsExactly("[] []", "[] [0]", "[] []", "[1, 2] []");
  }

  @Test
  void jobsThatTouchTheSameIcebergTableKeepTheirOrder() {
    String script =
        "CREATE TABLE a AS SELECT * FROM lake.db.t; INSERT INTO lake.db.t TABLE b; INSERT INTO lake.db.tt TABLE b; CREATE TABLE c AS SELECT * FROM read_iceberg('lake', 'db.t')";
    assertThat(JobDependencyGraph.of(ScriptJob.allIn("night.sql", script)))
        .extracting(step -> step.needs() + " " + step.follows())
        .containsExactly("[] []", "[] [0]", "[] []", "[1] []");
  }

  @Test
  void jobsWaitThroughViewsSchemasAndRenames() {
    String script =
        "CREATE SCHEMA s; CREATE TABLE s.a (n INTEGER); ALTER TABLE s.a RENAME TO b; CREATE TABLE c AS TABLE stored; INSERT INTO s.b VALUES (1)";
    assertThat(
            JobDependencyGraph.of(
                ScriptJob.allIn("night.sql", script), ImmutableMultimap.of("stored", "s.b")))
        .extracting(step -> new TreeSet<>(step.needs()) + " " + step.follows())
        .containsExactly("[] []", "[0] []", "[0, 1] []", "[2] []", "[0, 2] [3]");
  }

  @Test
  void aWriterWaitsForEarlierReadersAndWriters() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; INSERT INTO base SELECT * FROM base; CREATE TABLE b AS TABLE base; DROP TABLE base"))
        .containsExactly("a [] []", "base [] [0]", "b [1] []", "base [1] [2]");
  }

  @Test
  void theWritersOfAMissingTableGoFirstButNotItsFinalDrop() {
    assertThat(
            order(
                "CREATE TABLE c AS TABLE b; CREATE TABLE b AS TABLE a; CREATE TABLE a (n INTEGER); INSERT INTO a VALUES (1); DROP TABLE a"))
        .containsExactly("a [] []", "a [0] []", "b [1] []", "c [2] []", "a [1] [2]");
  }

  @Test
  void aResumedNightKeepsItsOrderThoughSomeOfItsTablesExist() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; CREATE TABLE base (n INTEGER); INSERT INTO base VALUES (1)"))
        .containsExactly("base [] []", "base [0] []", "a [1] []");
  }

  @Test
  void aReaderWaitsForTheJobsThatReplaceItsInput() {
    assertThat(
            order(
                "CREATE OR REPLACE TABLE a AS TABLE base; CREATE OR REPLACE TABLE b AS SELECT * FROM a, base; CREATE OR REPLACE TABLE base AS TABLE raw"))
        .containsExactly("base [] []", "a [0] []", "b [0, 1] []");
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; DROP TABLE IF EXISTS base; INSERT INTO raw VALUES (1); CREATE TABLE base AS TABLE raw"))
        .containsExactly("base [] []", "raw [] []", "base [0, 1] []", "a [2] []");
  }

  @Test
  void aTableMadeFromItsOwnRowsIsReadInTheOrderGiven() {
    assertThat(order("CREATE TABLE a AS TABLE base; CREATE OR REPLACE TABLE base AS TABLE base"))
        .containsExactly("a [] []", "base [] [0]");
    assertThat(order("CREATE TABLE a AS TABLE base; DROP TABLE base; CREATE TABLE base AS TABLE a"))
        .containsExactly("a [] []", "base [] [0]", "base [0, 1] []");
  }

  @Test
  void jobsThatNeedEachOtherKeepTheOrderGiven() {
    assertThat(order("CREATE TABLE a AS TABLE b; CREATE TABLE b AS TABLE a"))
        .containsExactly("a [] []", "b [0] [0]");
  }

  @Test
  void aSettingHoldsToTheEndOfItsFileAndAKeyForOneJob() {
    List<ScriptJob> jobs =
        ScriptJob.allIn(
            "f",
            "DROP TABLE a; SET planner = blind; SET job_key = 'k'; DROP TABLE b; DROP TABLE c");
    assertThat(jobs.stream().map(job -> job.settings() + job.key().orElse("-")))
        .containsExactly("[]-", "[SET planner = blind]k", "[SET planner = blind]-");
  }

  /** Each step's target, what it needs and what it follows. */
  private static List<String> order(String night) {
    return JobDependencyGraph.of(ScriptJob.allIn("night.sql", night)).stream()
        .map(
            step ->
                step.job().statement().writes().orElseThrow()
                    + " "
                    + new TreeSet<>(step.needs())
                    + " "
                    + new TreeSet<>(step.follows()))
        .toList();
  }
}
