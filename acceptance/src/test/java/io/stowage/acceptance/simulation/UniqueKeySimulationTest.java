package io.stowage.acceptance.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class UniqueKeySimulationTest {
  /** {@code -Dseeds=200} runs more. From 100 on, holders compute their copies. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8))
        .map(n -> n / 200 * 200 + n % 200 / 2 + n % 2 * 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noKeyIsEverPublishedTwice(long seed) {
    assertThat(SimulationRunner.runUniqueKeys(seed).violation()).isEmpty();
  }
}
