package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The short form of {@code ./stowage bench hostile}: one episode of each kind, beside a night. */
final class HostileStatementsTest {
  @Test
  void noNodeDiesAndTheNightIsRight() {
    List<Object> words =
        List.of("bench", "hostile", "--episodes", 9, "--megabytes", 8, "--workers", 2, "--seed", 2);
    assertThat(ExternalProcessRun.run(ExternalProcessRun.STOWAGE, words).succeeded())
        .contains("problems=0");
  }
}
