package io.stowage.coordinator.systemtables;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class SystemTableReadLimiterTest {
  private static final long LARGE = SystemTableReadLimiter.SMALL_BYTES + 1;

  @Test
  void oneLargeReadAtATimeGoesOnBesideAnySmallOnes() {
    SystemTableReadLimiter reads = new SystemTableReadLimiter(Duration.ZERO, 8 * LARGE);
    try (SystemTableReadLimiter.Reader second = reads.newReader("ann")) {
      try (SystemTableReadLimiter.Reader first = reads.newReader("ann")) {
        first.hold(LARGE);
        first.hold(2 * LARGE);
        second.hold(SystemTableReadLimiter.SMALL_BYTES);
        assertThatThrownBy(() -> second.hold(LARGE)).hasMessageContaining("try again later");
      }
      second.hold(LARGE);
    }
  }

  @Test
  void aStatementThatWaitsCanBeCancelled() {
    SystemTableReadLimiter reads = new SystemTableReadLimiter(Duration.ofSeconds(10), 8 * LARGE);
    reads.newReader("ann").hold(LARGE);
    RowSizeAndCancellationGuard cancelled =
        new RowSizeAndCancellationGuard(
            RowSizeAndCancellationGuard.MAX_ROW_BYTES,
            () -> {
              throw new CancellationException();
            });
    assertThatThrownBy(
            () ->
                cancelled.apply(
                    () -> {
                      reads.newReader("ann").hold(LARGE);
                      return true;
                    }))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void otherUsersShareTheRoomBesideALongRead() {
    SystemTableReadLimiter reads = new SystemTableReadLimiter(Duration.ZERO, 8 * LARGE);
    reads.newReader("mal").hold(100 * LARGE);
    try (SystemTableReadLimiter.Reader ann = reads.newReader("ann")) {
      ann.hold(4 * LARGE);
      assertThatThrownBy(() -> reads.newReader("ann").hold(LARGE))
          .hasMessageContaining("try again");
      assertThatThrownBy(() -> reads.newReader("bob").hold(3 * LARGE))
          .hasMessageContaining("try again");
    }
    reads.newReader("bob").hold(4 * LARGE);
  }
}
