package io.stowage.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterBootstrapPermitTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void thePermitEndsWhenUsedOrAfterADayUnlessRenewed(@TempDir Path folder) throws IOException {
    ClusterBootstrapPermit permit = new ClusterBootstrapPermit(folder.resolve("secrets"));
    permit.grant(NOW);
    assertThat(permit.isValid(NOW)).isTrue();
    assertThat(permit.isValid(NOW.plus(Duration.ofHours(25)))).isFalse();
    permit.markUsed();
    assertThat(permit.isValid(NOW)).isFalse();
    permit.renew(NOW.plusSeconds(1));
    assertThat(permit.isValid(NOW.plusSeconds(2))).isTrue();
  }

  @Test
  void aFileWithoutItsLastLineEndIsRenewedToo(@TempDir Path folder) throws IOException {
    Path secrets = folder.resolve("secrets");
    ClusterBootstrapPermit permit = new ClusterBootstrapPermit(secrets);
    permit.grant(NOW);
    Files.writeString(secrets, Files.readString(secrets).strip());
    Instant later = NOW.plus(Duration.ofDays(9));
    permit.renew(later);
    assertThat(permit.isValid(later)).isTrue();
  }
}
