package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A few seeds of what {@code scripts/simulate} runs thousands of. */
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
            "commit conflict",
            "commit shortofcopies",
            "surplus or damaged copy deleted");
  }
}
