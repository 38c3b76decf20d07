package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.CommitReply;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs 42 seeds of the simulation. {@code scripts/simulate} runs thousands. */
class SimulationTest {
  private static final List<SimulationResult> VERDICTS =
      LongStream.range(0, 30).mapToObj(seed -> SimulationRunner.run(seed, false)).toList();

  @Test
  void everyPromiseIsKeptAndEverythingHeals() {
    VERDICTS.forEach(SimulationTest::assertPassed);
  }

  @Test
  void promisesAreKeptWhileHoldersComputeTheirCopies() {
    List<SimulationResult> results =
        LongStream.range(100, 108).mapToObj(seed -> SimulationRunner.run(seed, false)).toList();
    results.forEach(SimulationTest::assertPassed);
    assertThat(results)
        .anyMatch(result -> result.counts().containsKey("copy computed during faults"));
  }

  @Test
  void promisesAreKeptWhileTablesKeepTheirHistory() {
    LongStream.range(200, 204).forEach(seed -> assertPassed(SimulationRunner.run(seed, false)));
  }

  private static void assertPassed(SimulationResult result) {
    assertThat(result.violation())
        .as("`scripts/simulate %d` repeats this", result.seed())
        .isEmpty();
  }

  @Test
  void aSeedDecidesEverything() {
    for (SimulationResult first : VERDICTS) {
      assertThat(SimulationRunner.run(first.seed(), false).trace()).isEqualTo(first.trace());
    }
    assertThat(VERDICTS).extracting(SimulationResult::trace).doesNotHaveDuplicates();
  }

  @Test
  void theFaultsReachTheCodeThatRecoversFromThem() {
    assertThat(VERDICTS.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "message lost",
            "message late",
            "message repeated",
            "one-way partition",
            "power cut of everything",
            "catalog member on an old disk",
            "catalog member on an empty disk",
            "worker on an old disk",
            "worker on an empty disk",
            "bit flipped",
            "write to a full disk",
            "running job taken over",
            "commit delivered just after a takeover",
            "commit answered with " + CommitReply.Conflict.class.getSimpleName(),
            "commit answered with " + CommitReply.TooFewReplicas.class.getSimpleName(),
            "surplus or damaged copy deleted",
            "query read a second layout",
            "query read a lagging second layout",
            "deletion vector written",
            "change of rows lost a race",
            "second layout built",
            "second layout refreshed",
            "table compacted");
  }
}
