package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A catalog and a coordinator, both on empty disks, meet workers that may remember another. */
final class RefoundedCatalogTest {
  private static final WorkerId WORKER = new WorkerId("w");
  private static final CatalogOrigin EARLIER = new CatalogOrigin(1, "earlier");
  private static final CatalogOrigin LATER = new CatalogOrigin(3, "later");

  private final Catalog catalog = new InMemoryCatalog(() -> Instant.ofEpochMilli(2));
  private final ClusterView view =
      new ClusterView(
          catalog,
          () ->
              new MembershipCatalogCommand.RegisterCoordinator(
                  "c", NodeAddress.loopback(1), "m", "t"),
          _ -> {});
  private final MembershipService membershipService =
      new MembershipService(
          catalog,
          view,
          _ -> {
            throw new AssertionError();
          },
          () -> Duration.ZERO);
  private final Catalog believed = new WorkerConfirmedCatalog(catalog, view);

  RefoundedCatalogTest() {
    membershipService.refreshTopology();
  }

  @Test
  void nothingIsSaidOfTablesUntilAWorkerHasJoined() {
    assertThatThrownBy(() -> believed.tables(List.of("t"))).hasMessageContaining("no worker");
    register(Optional.empty());
    assertThat(believed.allTables()).isEmpty();
  }

  @Test
  void aWorkerOfAnEarlierCatalogStopsThisOne() {
    register(Optional.empty());
    assertThatThrownBy(() -> register(Optional.of(EARLIER)))
        .hasMessageContaining("catalog restore");
    assertThatThrownBy(believed::allTables).hasMessageContaining("catalog restore");
  }

  @Test
  void aWorkerOfAnEarlierCatalogIsRejectedEvenIfItsIncarnationMatches() {
    WorkerIncarnation stranger =
        new WorkerIncarnation(WORKER, register(Optional.empty()).incarnation(), EARLIER);
    assertThat(membershipService.heartbeat(stranger, List.of(), WorkerLoad.IDLE).current())
        .isFalse();
    assertThatThrownBy(() -> membershipService.findGarbage(stranger, 0, List.of(), List.of()))
        .hasMessageContaining("catalog restore");
  }

  @Test
  void aWorkerOfALaterCatalogIsRefusedAndStopsNothing() {
    assertThatThrownBy(() -> register(Optional.of(LATER))).hasMessageContaining("empty its folder");
    assertThat(register(Optional.of(view.origin())).origin()).isEqualTo(view.origin());
  }

  private WorkerIncarnation register(Optional<CatalogOrigin> remembered) {
    return membershipService.register(
        new WorkerRegistration(
            WORKER,
            NodeAddress.loopback(2),
            "m",
            "",
            1,
            1,
            "w",
            SoftwareRelease.CURRENT,
            remembered,
            "",
            List.of(),
            0));
  }
}
