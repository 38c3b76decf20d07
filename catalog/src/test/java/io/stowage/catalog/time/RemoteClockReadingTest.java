package io.stowage.catalog.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Late replies do not outvote a right clock. Here the true time equals the monotonic one. */
class RemoteClockReadingTest {
  private static final RemoteClockReading PROMPT =
      new RemoteClockReading(CatalogTime.exactly(1000), 1000, 1001);
  private static final RemoteClockReading LATE =
      new RemoteClockReading(CatalogTime.exactly(2000), 2000, 2700);

  @Test
  void twoLateRepliesLeaveTheLeadersTime() {
    var readings = List.of(CatalogTime.exactly(2800), LATE.at(2800), LATE.at(2800));
    assertThat(CatalogTime.agreed(readings, 2).millis()).isEqualTo(2800);
  }

  @Test
  void aMoreExactReadingIsKeptOnlyWhileTheClockAgreesWithIt() {
    var jumped = new RemoteClockReading(CatalogTime.exactly(9000), 2000, 2700);
    assertThat(PROMPT.orBetter(LATE)).isEqualTo(PROMPT);
    assertThat(PROMPT.orBetter(jumped)).isEqualTo(jumped);
  }
}
