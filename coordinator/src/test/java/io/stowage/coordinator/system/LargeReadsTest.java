package io.stowage.coordinator.system;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.limit.WorkLimits;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
  private static final long LARGE = LargeReads.SMALL_BYTES + 1;

  @Test
  void oneLargeReadAtATimeGoesOnBesideAnySmallOnes() {
    LargeReads reads = new LargeReads(Duration.ZERO);
    try (LargeReads.Reader second = reads.newReader()) {
      try (LargeReads.Reader first = reads.newReader()) {
        first.hold(LARGE);
        first.hold(2 * LARGE);
        second.hold(LargeReads.SMALL_BYTES);
        assertThatThrownBy(() -> second.hold(LARGE)).hasMessageContaining("try again later");
      }
      second.hold(LARGE);
    }
  }

  @Test
  void aStatementThatWaitsCanBeCancelled() {
    LargeReads reads = new LargeReads(Duration.ofSeconds(10));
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
