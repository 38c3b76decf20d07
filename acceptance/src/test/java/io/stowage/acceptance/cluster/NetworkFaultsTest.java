package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Congestion is not taken for a failure, and does not hide a real one. */
@ExtendWith(RequiresNetworkNamespaces.class)
final class NetworkFaultsTest {
  @TempDir Path folder;

  /** The tables are large enough for exchanges and copies to queue behind one another. */
  @Test
  void aSlowLinkAndPacketLossFailNothing() {
    assertThat(
            faults("--kinds=slow_link,packet_loss --faults=2 --jobs=50 --analysts=8 --scale=0.2"))
        .contains("packet_loss=1", "slow_link=1");
  }

  @Test
  void aOneWayCutAndASilentDeathAreNoticedOnACongestedLink() {
    assertThat(faults("detection --scale=0.001"))
        .contains("kill=1", "one_way_cut=1", "slow_link=1");
  }

  private String faults(String options) {
    ExternalProcessRun run =
        ExternalProcessRun.run(
            ExternalProcessRun.STOWAGE,
            "bench",
            "faults",
            List.of(options.split(" ", -1)),
            "--workers=6",
            "--coordinators=1",
            "--worker-memory=384m",
            "--scratch=" + folder);
    System.out.print(run.err() + run.out());
    return run.succeeded();
  }
}
