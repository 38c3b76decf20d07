package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HousekeepingSimulationTest {
  /** {@code SCENARIO=Housekeeping scripts/simulate} runs more. */
  @Test
  void housekeepingCostsNoCopyAndNoReaderDelaysRepair() {
    Set<String> reached = new HashSet<>();
    for (long seed = 0; seed < 6; seed++) {
      SimulationResult result = SimulationRunner.runHousekeeping(seed);
      assertThat(result.violation()).as("seed %d", seed).isEmpty();
      reached.addAll(result.counts().keySet());
    }
    assertThat(reached)
        .contains(
            "cursor read after the faults",
            "write to a full disk",
            "good copy deleted",
            "copies compared after Compact",
            "copies compared after Rewrite");
  }
}
