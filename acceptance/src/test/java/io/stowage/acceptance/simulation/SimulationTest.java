package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.reply.Publication;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the first 30 seeds of the simulation. {@code scripts/simulate} runs thousands. */
class SimulationTest {
  private static final List<Verdict> VERDICTS =
      LongStream.range(0, 30).mapToObj(seed -> Seeds.run(seed, false)).toList();

  @Test
  void everyPromiseIsKeptAndEverythingHeals() {
    for (Verdict verdict : VERDICTS) {
      assertThat(verdict.violation())
          .as("`scripts/simulate %d` repeats this", verdict.seed())
          .isEmpty();
    }
  }

  @Test
  void aSeedDecidesEverything() {
    for (Verdict first : VERDICTS) {
      assertThat(Seeds.run(first.seed(), false).trace()).isEqualTo(first.trace());
    }
    assertThat(VERDICTS).extracting(Verdict::trace).doesNotHaveDuplicates();
  }

  @Test
  void theFaultsReachTheCodeThatRecoversFromThem() {
    assertThat(VERDICTS.stream().flatMap(verdict -> verdict.counts().keySet().stream()))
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
            "commit answered with " + Publication.Conflict.class.getSimpleName(),
            "commit answered with " + Publication.ShortOfCopies.class.getSimpleName(),
            "surplus or damaged copy deleted");
  }
}
