package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;

class StaleLayoutSimulationTest {
  @Test
  void aQueryIsPlannedAgainIfItsLayoutIsRefreshedBeforeItBegins() {
    long seconds = 0;
    for (long seed = 0; seed < 5; seed++) {
      SimulationResult result = SimulationRunner.runStaleLayout(seed);
      assertThat(result.violation()).as("seed %d", seed).isEmpty();
      assertThat(result.counts())
          .as("seed %d", seed)
          .containsKey("Begin delivered just after a second layout changed");
      seconds += Objects.requireNonNull(result.counts().get("second of the workload"));
    }
    assertThat(seconds).as("simulated seconds").isLessThanOrEqualTo(1500);
  }
}
