package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownClusterVersionTest {
  @Test
  void aMemberStopsAtAVersionThatItDoesNotKnowAndKeepsItsLog(@TempDir Path root) {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      var _ = new CatalogTestDriver(group.catalog, 2);
      int next = SoftwareRelease.CURRENT.newestVersion() + 1;
      var hasty = new RemoteCatalog(group.transport, group.seeds, Duration.ofSeconds(1));

      assertThatThrownBy(
              () -> hasty.call(new MembershipCatalogCommand.MigrateCluster(next, List.of())))
          .hasMessageContaining("the catalog gave no answer");
      assertThat(group.awaitFatalError(0)).hasMessageContaining("the cluster's release");

      group.stop(0);
      group.start(0);
      assertThat(group.awaitFatalError(0)).hasMessageContaining("the cluster's release");
      assertThat(group.folder(0).resolve("damaged")).doesNotExist();
    }
  }
}
