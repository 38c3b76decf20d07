package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code ./stowage bench faults --upgrade} briefly. That command's checker decides whether the
 * promises held.
 */
final class RollingUpgradeTest {
  @Test
  void thePromisesHoldThroughAnUpgradeARollbackAndTheFinalStep(@TempDir Path folder) {
    ExternalProcessRun run =
        ExternalProcessRun.run(
            ExternalProcessRun.STOWAGE,
            "bench",
            "faults",
            "--upgrade",
            "--kinds=kill",
            "--faults=0",
            "--jobs=0",
            "--scale=0.001",
            "--analysts=1",
            "--workers=3",
            "--coordinators=1",
            "--worker-memory=384m",
            "--scratch=" + folder);
    System.out.print(run.err() + run.out());
    assertThat(run.succeeded()).contains("finalize=1", "late_rollback=3");
  }
}
