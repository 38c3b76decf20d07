package io.stowage.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class WireDelayTest {
  private static final int BYTES = 256 << 10;
  private static final long MILLI = 1_000_000;

  private final Random random = new Random(1);
  private final WireDelay wire = new WireDelay(0);
  private long now;

  private void answer(long afterMillis, long wireMillis) {
    now += afterMillis * MILLI;
    wire.observe(BYTES, (wireMillis + 20) * MILLI, wireMillis * MILLI, now);
  }

  @Test
  void pausesThatHoldUpAWholeWindowAreNoQueue() {
    for (int i = 0; i < 8; i++) {
      answer(1, 0);
    }
    for (int pause = 0; pause < 1000; pause++) {
      for (int i = 0; i < 8; i++) {
        answer(random.nextInt(100), random.nextInt(6));
      }
      long millis = random.nextInt(3000);
      for (int i = 0; i < 16; i++) {
        answer(i == 0 ? millis : 0, millis);
        assertThat(wire.isLong()).isFalse();
      }
    }
  }

  @Test
  void aFullLinkIsNoticedWithinAWindowAndStaysSoThoughSomeAnswersAreQuick() {
    for (int i = 0; i < 100; i++) {
      answer(1, 0);
    }
    for (int i = 0; i < 16; i++) {
      answer(20, 100);
    }
    for (int i = 0; i < 1000; i++) {
      assertThat(wire.isLong()).isTrue();
      answer(20, i % 4 == 0 ? 0 : 50 + random.nextInt(100));
    }
    for (int i = 0; i < 16; i++) {
      answer(1, 0);
    }
    assertThat(wire.isLong()).isFalse();
  }
}
