package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.coordinator.replay.MembersAgree;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(MembersAgree.class)
class SubpartitionRaceSimulationTest {
  /** {@code SCENARIO=SubpartitionRace scripts/simulate 0 200} runs more. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 100, 101})
  void theVersionsAreThoseOfASerialOrder(long seed) {
    assertThat(SimulationRunner.runSubpartitionRaces(seed).violation()).isEmpty();
  }
}
