package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class HistorySimulationTest {
  /** {@code -Dseeds=200} runs more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oldVersionsAndClonesKeepTheirRowsUntilTheyExpire(long seed) {
    assertThat(SimulationRunner.runHistory(seed).violation()).isEmpty();
  }
}
