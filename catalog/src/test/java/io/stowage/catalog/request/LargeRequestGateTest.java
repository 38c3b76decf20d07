package io.stowage.catalog.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeRequestGateTest {
  private static final int MB = 1 << 20;

  private final LargeRequestGate gate = new LargeRequestGate();

  @Test
  void theLargestRequestsGoOneAtATimeAndLeaveRoomForOthers() {
    assertThat(
            gate.pass(16 * MB, Duration.ZERO, () -> false, () -> passing(100, MB, 3 * MB, 16 * MB)))
        .contains(List.of(100, MB));
    assertThat(passing(16 * MB)).containsExactly(16 * MB);
  }

  private List<Integer> passing(Integer... sizes) {
    return Stream.of(sizes)
        .flatMap(bytes -> gate.pass(bytes, Duration.ZERO, () -> false, () -> bytes).stream())
        .toList();
  }
}
