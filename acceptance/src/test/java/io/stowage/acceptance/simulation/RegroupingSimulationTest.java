package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.replay.MembersAgree;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(MembersAgree.class)
class RegroupingSimulationTest {
  /** {@code -Dseeds=200} runs more. */
  @Test
  void nothingIsWrongOrLostWhileGroupsSplitMoveAndMerge() {
    Set<String> reached = new HashSet<>();
    for (long seed = 0; seed < Long.getLong("seeds", 8); seed++) {
      SimulationResult result = SimulationRunner.runRegrouping(seed);
      assertThat(result.violation()).as("seed %d", seed).isEmpty();
      reached.addAll(result.counts().keySet());
    }
    assertThat(reached).contains("group resized", "group moved", "groups merged");
  }

  @Test
  void nothingIsWrongOrLostWhileAGroupGainsAndLosesMirrors() {
    Set<String> reached = new HashSet<>();
    for (long seed = 0; seed < Long.getLong("seeds", 4); seed++) {
      SimulationResult result = SimulationRunner.runMirrors(seed);
      assertThat(result.violation()).as("seed %d", seed).isEmpty();
      reached.addAll(result.counts().keySet());
    }
    assertThat(reached).contains("table mirrored");
  }
}
