package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.ClusterUpgradeStatus;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClusterVersionTest {
  private static final SoftwareRelease OLD = new SoftwareRelease("old", 4, 5);
  private static final SoftwareRelease NEW = new SoftwareRelease("new", 5, 6);

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();

  @BeforeEach
  void foundWithTheOldRelease() {
    startCoordinator(OLD);
    startWorker(0, OLD);
    startWorker(1, OLD);
  }

  @Test
  void theVersionStaysWhileNodesAreUpgradedAndRolledBack() {
    startCoordinator(NEW);
    startWorker(0, NEW);
    startWorker(1, NEW);
    startWorker(0, OLD);
    assertThat(catalog.topology().clusterVersion()).isEqualTo(5);
  }

  @Test
  void itIsRaisedOnlyWhenEveryLiveNodeSupportsTheNextAndThenNeverFalls() {
    startWorker(0, NEW);
    assertThatThrownBy(() -> catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(6)))
        .hasMessageContaining("not supported by c0, w1");
    startCoordinator(NEW);
    startWorker(1, NEW);

    assertThat(ClusterUpgradeStatus.read(catalog).finalizeAt(catalog, false)).isEqualTo(6);
    assertThat(catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(5))).isEqualTo(6);
    assertThatThrownBy(() -> startWorker(1, OLD)).hasMessageContaining("a newer release");
    assertThatThrownBy(() -> startCoordinator(OLD)).hasMessageContaining("a newer release");
  }

  @Test
  void aNodeThatIsDownHoldsTheUpgradeUpUnlessTheOperatorGivesItUp() {
    startCoordinator(NEW);
    startWorker(0, NEW);
    catalog.call(
        new MembershipCatalogCommand.DeclareWorkerDead(w(1), startWorker(1, OLD).incarnation()));
    ClusterUpgradeStatus upgrade = ClusterUpgradeStatus.read(catalog);

    assertThatThrownBy(() -> upgrade.finalizeAt(catalog, false)).hasMessageContaining("by w1");
    assertThat(upgrade.finalizeAt(catalog, true)).isEqualTo(6);
  }

  @Test
  void aReleaseCannotBeSkipped() {
    assertThatThrownBy(() -> startWorker(0, new SoftwareRelease("later", 6, 7)))
        .hasMessageContaining("the releases in between");
  }

  private void startCoordinator(SoftwareRelease release) {
    catalog.call(
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", token(), release));
  }

  private RegisteredWorker startWorker(int number, SoftwareRelease release) {
    var spec = new WorkerSpec(w(number), NodeAddress.loopback(2), "m" + number, "", 1, 1, release);
    return catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, token()));
  }

  private static String token() {
    return UUID.randomUUID().toString();
  }
}
