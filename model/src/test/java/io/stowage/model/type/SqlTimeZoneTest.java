package io.stowage.model.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTimeZoneTest {
  @ParameterizedTest
  @CsvSource({"EST5EDT, -5", "CST6CDT, -6", "MST7MDT, -7", "PST8PDT, -8"})
  void aZoneOfTheUnitedStatesHasNoCitysTime(String name, int standard) {
    for (int year = 1800; year < 2100; year++) {
      boolean hasSummerTime =
          year >= 1967 || year == 1918 || year == 1919 || (1942 <= year && year <= 1945);
      long july = Instant.parse(year + "-07-01T00:00:00Z").toEpochMilli() * 1000;
      assertThat(SqlTimeZone.named(name).offsetAt(july))
          .as("in %d", year)
          .isEqualTo((standard + (hasSummerTime ? 1 : 0)) * 3600);
    }
  }
}
