package io.stowage.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FoundingTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void thePermitEndsWhenUsedOrAfterADayUnlessRenewed(@TempDir Path folder) throws IOException {
    Founding right = new Founding(folder.resolve("secrets"));
    right.grant(NOW);
    assertThat(right.isOpen(NOW)).isTrue();
    assertThat(right.isOpen(NOW.plus(Duration.ofHours(25)))).isFalse();
    right.spend();
    assertThat(right.isOpen(NOW)).isFalse();
    right.renew(NOW.plusSeconds(1));
    assertThat(right.isOpen(NOW.plusSeconds(2))).isTrue();
  }
}
