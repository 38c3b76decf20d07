package io.stowage.cli.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class PrecedenceTest {
  @Test
  void aJobWaitsOnlyForTheWritersOfWhatItReads() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; CREATE TABLE b AS TABLE base; CREATE TABLE c AS SELECT * FROM a, base"))
        .containsExactly("a [] []", "b [] []", "c [0] []");
  }

  @Test
  void aWriterWaitsForEarlierReadersAndWriters() {
    assertThat(
            order(
                "CREATE TABLE a AS TABLE base; INSERT INTO base SELECT * FROM base; CREATE TABLE b AS TABLE base; DROP TABLE base"))
        .containsExactly("a [] []", "base [] [0]", "b [1] []", "base [1] [2]");
  }

  @Test
  void theMakersOfAMissingTableGoFirstButNotItsFinalDrop() {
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
  void jobsThatNeedEachOtherDoNotWaitForEver() {
    assertThat(order("CREATE TABLE a AS TABLE b; CREATE TABLE b AS TABLE a"))
        .containsExactly("b [] []", "a [0] [0]");
  }

  @Test
  void aSettingHoldsToTheEndOfItsFileAndAKeyForOneJob() {
    List<Job> jobs =
        Job.allIn(
            "f",
            "DROP TABLE a; SET planner = blind; SET job_key = 'k'; DROP TABLE b; DROP TABLE c");
    assertThat(jobs.stream().map(job -> job.settings() + job.key().orElse("-")))
        .containsExactly("[]-", "[SET planner = blind]k", "[SET planner = blind]-");
  }

  /** Each step's target, what it needs and what it follows. */
  private static List<String> order(String night) {
    return Precedence.of(Job.allIn("night.sql", night), Set.of("base")).stream()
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
