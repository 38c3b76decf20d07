package io.stowage.catalog.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogTimeTest {
  private static final long HOUR = 3_600_000;

  private long wall = 100 * HOUR;
  private long monotonic;

  @Test
  void aMinorityOfWrongClocksIsOutvotedEvenIfTheLeadersIsAmongThem() {
    assertThat(agreed(2, 35, 10, 10)).isEqualTo(CatalogTime.exactly(10));
    assertThat(agreed(2, -15, 10, 10)).isEqualTo(CatalogTime.exactly(10));
    assertThat(agreed(3, 35, 40, 10, 10, 10)).isEqualTo(CatalogTime.exactly(10));
  }

  @Test
  void aBareMajorityThatDisagreesLeavesTheTimeInDoubt() {
    assertThat(agreed(2, 35, 10)).isEqualTo(new CatalogTime(35, 10, 35));
    assertThat(agreed(2, 10, -15)).isEqualTo(new CatalogTime(10, -15, 10));
  }

  @Test
  void aJumpOfTheWallClockIsDoubtedUntilItIsUndoneOrHasLastedForADay() {
    JumpDetectingClock clock =
        new JumpDetectingClock(() -> Instant.ofEpochMilli(wall), () -> monotonic);
    wall += 25 * HOUR;
    assertThat(clock.read()).isEqualTo(new CatalogTime(125 * HOUR, 100 * HOUR, 125 * HOUR));
    wall -= 25 * HOUR;
    assertThat(clock.read()).isEqualTo(CatalogTime.exactly(100 * HOUR));

    wall += 25 * HOUR;
    assertThat(clock.read().earliest()).isEqualTo(100 * HOUR);
    wall += 25 * HOUR;
    monotonic += 25 * HOUR;
    assertThat(clock.read().earliest()).isEqualTo(125 * HOUR);
    assertThat(clock.read()).isEqualTo(CatalogTime.exactly(150 * HOUR));
  }

  private static CatalogTime agreed(int majority, long... clocks) {
    return CatalogTime.agreed(
        LongStream.of(clocks).mapToObj(CatalogTime::exactly).toList(), majority);
  }
}
