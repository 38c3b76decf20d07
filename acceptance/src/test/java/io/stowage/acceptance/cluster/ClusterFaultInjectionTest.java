package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.bench.faults.inject.InjectedFaultKind;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code ./stowage bench faults} briefly. That command's checker decides whether the promises
 * held.
 */
final class ClusterFaultInjectionTest {
  private static final List<String> SMALL = List.of("--scale=0.001", "--analysts=1");

  /**
   * The faults that only slow the network need a larger workload, and are tested in {@link
   * NetworkFaultsTest}.
   */
  private static final String KINDS =
      InjectedFaultKind.defaults().stream()
          .filter(kind -> !kind.onlySlowsTheNetwork())
          .map(InjectedFaultKind::name)
          .collect(Collectors.joining(","));

  @TempDir Path folder;

  /** The first 15 faults of any seed are one of each kind. */
  @Test
  void thePromisesHoldUnderEachKindOfFault() {
    ExternalProcessRun run =
        ExternalProcessRun.run(
            ExternalProcessRun.STOWAGE,
            "bench",
            "faults",
            SMALL,
            "--kinds=" + KINDS,
            "--jobs=200",
            "--faults=15",
            "--workers=4",
            "--worker-memory=384m",
            "--scratch=" + folder);
    System.out.print(run.err() + run.out());

    assertThat(run.succeeded())
        .doesNotContain("untried")
        .containsPattern("tallies were planned on a second layout, [1-9]")
        .containsPattern("(?m)^[1-9]\\d* compactions by clients");
  }

  @Test
  void aRecordMadeWhileSomeoneElseKillsNodesIsCheckedAfterwards()
      throws IOException, InterruptedException {
    Path record = folder.resolve("record");
    try (MultiProcessTestCluster cluster =
        new MultiProcessTestCluster("--workers=4", "--coordinators=2")) {
      String urls = cluster.urls().stream().map(URI::toString).collect(Collectors.joining(","));
      // Listing the nodes starts a process, and on a busy machine the workload could end before
      // that returns, so list them first.
      var nodes = cluster.nodes();
      Process recorder =
          ExternalProcessRun.builder(
                  ExternalProcessRun.STOWAGE,
                  "bench",
                  "faults",
                  "record",
                  SMALL,
                  "--seconds=10",
                  "--url=" + urls,
                  "--record=" + record)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (BufferedReader said = recorder.inputReader()) {
        assertThat(said.readLine()).startsWith("The night has begun");
        awaitTally(record.resolve("events.jsonl"), recorder);
        for (String victim : List.of("worker-0", "coordinator-0")) {
          cluster.signal("KILL", Objects.requireNonNull(nodes.get(victim)));
        }
        assertThat(recorder.waitFor()).isZero();
      } finally {
        recorder.destroy();
      }
    }

    assertThat(
            ExternalProcessRun.run(ExternalProcessRun.STOWAGE, "bench", "faults", "check", record)
                .succeeded())
        .contains("08006=")
        .contains("keeps every promise");
  }

  /**
   * Waits until the client that increments a counter has started. It keeps one connection to the
   * first coordinator, so it records that connection's failure.
   */
  private static void awaitTally(Path events, Process recorder)
      throws IOException, InterruptedException {
    while (!Files.readString(events, ISO_8859_1).contains("\"event\":\"Tally\"")) {
      assertThat(recorder.isAlive()).as("the recorder is running").isTrue();
      Thread.sleep(20);
    }
  }
}
