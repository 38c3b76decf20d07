package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleLayoutSimulationTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4})
  void aQueryIsPlannedAgainIfItsLayoutIsRefreshedBeforeItBegins(long seed) {
    SimulationResult result = SimulationRunner.runStaleLayout(seed);
    assertThat(result.violation()).isEmpty();
    assertThat(result.counts()).containsKey("Begin delivered just after a second layout changed");
  }
}
