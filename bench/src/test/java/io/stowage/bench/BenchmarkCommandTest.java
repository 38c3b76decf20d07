package io.stowage.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BenchmarkCommandTest {
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @TempDir Path folder;

  @Test
  void runsANightOnDuckDbAndLeavesOnlyItsReport() throws IOException {
    Path json = folder.resolve("report.json");

    int exit =
        bench(
            "night --system duckdb --scale 0.003 --jobs 40 --warmup 3 --workers 2 --worker-cores 1 --json "
                + json);

    assertThat(exit).as("%s%s", out, err).isZero();
    assertThat(out.toString().lines().toList().getLast())
        .startsWith("night system=duckdb planner=- scale=0.003 jobs=40 wrong=0 failed=0 ");
    JsonNode report = new ObjectMapper().readTree(json.toFile());
    assertThat(report.path("jobs")).hasSize(40);
    assertThat(report.path("jobs_per_hour").asLong()).isPositive();
    assertThat(folder.toFile().list()).containsExactly("report.json");
  }

  @Test
  void aContestHasNewJobsOfTheChosenClassInEachRound() throws IOException {
    Path json = folder.resolve("standings.json");

    int exit =
        bench(
            "night --contestants duckdb --rounds 2 --reuse none --scale 0.003 --jobs 10 --warmup 2 --json "
                + json);

    assertThat(exit).as("%s%s", out, err).isZero();
    JsonNode rounds = new ObjectMapper().readTree(json.toFile()).path("rounds");
    assertThat(rounds.valueStream().map(round -> round.path("seed")))
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(rounds.at("/1/turns/duckdb/report/jobs").findValuesAsText("group"))
        .hasSize(10)
        .containsOnly("reuses none");
  }

  @Test
  void eachTemplateRunsAloneWithItsProcessorTime() throws IOException {
    Path json = folder.resolve("alone.json");

    int exit =
        bench(
            "tpch --contestants duckdb --rounds 1 --each-alone --templates q1,q6 --scale 0.003 --jobs 2 --warmup 0 --json "
                + json);

    assertThat(exit).as("%s%s", out, err).isZero();
    JsonNode jobs =
        new ObjectMapper().readTree(json.toFile()).at("/each_alone/turns/duckdb/report/jobs");
    assertThat(jobs.findValuesAsText("template")).containsExactlyInAnyOrder("q1", "q6");
    assertThat(jobs.findValues("process_cpu_ms")).hasSize(2);
    assertThat(out.toString()).containsPattern("each alone +duckdb cpu ms");
  }

  @Test
  void theScoreboardRefusesWhatNoLineHas() {
    assertThat(bench("scoreboard night-2")).isEqualTo(2);
    assertThat(bench("scoreboard late-fault --set link-mbit=5")).isEqualTo(2);
    assertThat(err.toString()).contains("night-10", "--link-mbit");
  }

  @Test
  void aScoreboardLineWhoseCommandFailsHasNoFigures() {
    assertThat(bench("scoreboard night-10 late-fault --set scale=0")).isOne();
    assertThat(out.toString()).containsPattern("night-10 +FAILED.*\\Rlate-fault +FAILED");
  }

  @Test
  void aMisspeltTemplateIsRefusedWithTheRightNames() {
    assertThat(bench("night --templates visits,journey")).isEqualTo(2);
    assertThat(err.toString()).contains("journeys");
  }

  @Test
  void stopsOnlyItsOwnClusterEvenIfItCannotBeReached() throws IOException {
    Path launcher = folder.resolve("stowage");
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        echo "$1" >> "$0.calls"
        echo '{"urls": ["postgresql://admin:secret@127.0.0.1:1/stowage"]}'
        """);
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));

    assertThat(bench("night --launcher " + launcher)).isOne();
    assertThat(bench("night --dir theirs --launcher " + launcher)).isOne();

    assertThat(err.toString()).contains("could not go on", "127.0.0.1:1").doesNotContain("\tat ");
    assertThat(Files.readAllLines(folder.resolve("stowage.calls")))
        .containsExactly("up", "status", "down", "status");
  }

  private int bench(String arguments) {
    return BenchmarkCommand.commandLine()
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err))
        .execute((arguments + " --scratch " + folder).split(" "));
  }
}
