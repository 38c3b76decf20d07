package io.stowage.catalog.server;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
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
              () ->
                  hasty.call(
                      new MembershipCatalogCommand.RaiseClusterVersion(next.newestVersion())))
          .hasMessageContaining("the catalog gave no answer");
      assertThat(group.awaitFatalError(0)).hasMessageContaining("start it with a newer release");

      group.stop(0);
      group.start(0);
      assertThat(group.awaitFatalError(0)).hasMessageContaining("start it with a newer release");
      assertThat(group.folder(0).resolve("damaged")).doesNotExist();
    }
  }

  /**
   * A coordinator refuses some new statements by itself, so a rolling upgrade does not always show
   * that the leader would.
   */
  @Test
  void theLeaderKeepsANewerCommandOutOfTheLogUntilTheUpgradeIsFinalized(@TempDir Path root) {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      int version = SoftwareRelease.SECOND_LAYOUTS_VERSION;
      group.catalog.call(register("first", new SoftwareRelease("previous", 1, version - 1)));
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      s.write("t", w(0), w(1));
      var compaction =
          new JobCatalogCommand.Submit(
              s.submission("ALTER TABLE t COMPACT", Optional.empty()),
              Optional.of(
                  JobReadWriteSet.forMaintenance(
                      s.intent("t", "t").assumptions().getFirst(), JobPurpose.COMPACTION)));

      assertThatThrownBy(() -> group.catalog.call(compaction))
          .isInstanceOfSatisfying(
              StowageException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
          .hasMessageContaining("upgrade --finalize");

      group.catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(version));
      assertThat(group.catalog.call(compaction)).isInstanceOf(SubmitReply.Recorded.class);
    }
  }

  private static MembershipCatalogCommand.RegisterCoordinator register(
      String token, SoftwareRelease release) {
    return new MembershipCatalogCommand.RegisterCoordinator(
        "c0", NodeAddress.loopback(1), "m", token, release);
  }
}
