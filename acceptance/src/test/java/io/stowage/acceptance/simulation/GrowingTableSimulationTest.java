package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GrowingTableSimulationTest {
  /** {@code -Dseeds=200} runs more. */
  @Test
  void nothingIsWrongOrLostWhileColumnsChangeAndRangesSplit() {
    Set<String> reached = new HashSet<>();
    for (long seed = 0; seed < Long.getLong("seeds", 4); seed++) {
      SimulationResult result = SimulationRunner.runGrowingTable(seed);
      assertThat(result.violation()).as("seed %d", seed).isEmpty();
      reached.addAll(result.counts().keySet());
    }
    assertThat(reached)
        .contains(
            "column changed during faults", "range split by hand", "range split by the system");
  }
}
