package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownClusterVersionTest {
  @Test
  void aMemberStopsAtAVersionThatItDoesNotKnowAndKeepsItsLog(@TempDir Path root) {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      SoftwareRelease current = SoftwareRelease.CURRENT;
      var next = new SoftwareRelease("next", current.newestVersion(), current.newestVersion() + 1);
      var hasty = new RemoteCatalog(group.transport, group.seeds, Duration.ofSeconds(1));
      group.catalog.call(register("first", current));
      group.catalog.call(register("second", next));

      assertThatThrownBy(
              () -> hasty.call(new NodeCommand.RaiseClusterVersion(next.newestVersion())))
          .hasMessageContaining("the catalog gave no answer");
      assertThat(group.awaitFatalError(0)).hasMessageContaining("start it with a newer release");

      group.stop(0);
      group.start(0);
      assertThat(group.awaitFatalError(0)).hasMessageContaining("start it with a newer release");
      assertThat(group.folder(0).resolve("damaged")).doesNotExist();
    }
  }

  private static NodeCommand.RegisterCoordinator register(String token, SoftwareRelease release) {
    return new NodeCommand.RegisterCoordinator("c0", NodeAddress.loopback(1), "m", token, release);
  }
}
