package io.stowage.model.layout;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupWidthPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "0.05, 4",
    "0.2, 8",
    "0.5, 8",
    "1, 16",
    "10, 64",
    "60, 128",
    "70, 256",
    "800, 512",
    "2000, 2000",
    "70000, 8000"
  })
  void beyond16SlicesTheWidthFollowsTheRootOfTheBytes(double gigabytes, int width) {
    var policy = GroupWidthPolicy.of(2000, 2000, 2000, 16_000);
    double bytes = gigabytes * (1 << 30);

    assertThat(policy.widthFor(bytes)).isEqualTo(width);
    assertThat(policy.isTooNarrow(width, 6 * bytes)).isFalse();
    assertThat(policy.hasSlicesToSpare(width, bytes)).isFalse();
  }
}
