package io.stowage.coordinator.systemtables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.limit.WorkLimits;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class LargeReadLimiterTest {
  private static final long LARGE = LargeReadLimiter.SMALL_BYTES + 1;

  @Test
  void oneLargeReadAtATimeGoesOnBesideAnySmallOnes() {
    LargeReadLimiter reads = new LargeReadLimiter(Duration.ZERO);
    try (LargeReadLimiter.Reader second = reads.newReader()) {
      try (LargeReadLimiter.Reader first = reads.newReader()) {
        first.hold(LARGE);
        first.hold(2 * LARGE);
        second.hold(LargeReadLimiter.SMALL_BYTES);
        assertThatThrownBy(() -> second.hold(LARGE)).hasMessageContaining("try again later");
      }
      second.hold(LARGE);
    }
  }

  @Test
  void aStatementThatWaitsCanBeCancelled() {
    LargeReadLimiter reads = new LargeReadLimiter(Duration.ofSeconds(10));
    reads.newReader().hold(LARGE);
    WorkLimits cancelled =
        new WorkLimits(
            WorkLimits.MAX_ROW_BYTES,
            () -> {
              throw new CancellationException();
            });
    assertThatThrownBy(
            () ->
                cancelled.apply(
                    () -> {
                      reads.newReader().hold(LARGE);
                      return true;
                    }))
        .isInstanceOf(CancellationException.class);
  }
}
