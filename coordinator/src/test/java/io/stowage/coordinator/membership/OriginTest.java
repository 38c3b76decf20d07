package io.stowage.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.version.Release;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A catalog and a coordinator, both on empty disks, meet workers that may remember another. */
final class OriginTest {
  private static final WorkerId WORKER = new WorkerId("w");
  private static final Origin EARLIER = new Origin(1, "earlier");
  private static final Origin LATER = new Origin(3, "later");

  private final Catalog catalog = new InMemoryCatalog(() -> Instant.ofEpochMilli(2));
  private final View view =
      new View(
          catalog,
          () -> new NodeCommand.RegisterCoordinator("c", Address.loopback(1), "m", "t"),
          _ -> {});
  private final Registrar registrar =
      new Registrar(
          catalog,
          view,
          _ -> {
            throw new AssertionError();
          },
          () -> Duration.ZERO);
  private final Catalog believed = new CorroboratedCatalog(catalog, view);

  OriginTest() {
    registrar.survey();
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
    Member stranger = new Member(WORKER, register(Optional.empty()).incarnation(), EARLIER);
    assertThat(registrar.heartbeat(stranger, List.of(), WorkerLoad.IDLE).current()).isFalse();
    assertThatThrownBy(() -> registrar.findGarbage(stranger, 0, List.of()))
        .hasMessageContaining("catalog restore");
  }

  @Test
  void aWorkerOfALaterCatalogIsRefusedAndStopsNothing() {
    assertThatThrownBy(() -> register(Optional.of(LATER))).hasMessageContaining("empty its folder");
    assertThat(register(Optional.of(view.origin())).origin()).isEqualTo(view.origin());
  }

  private Member register(Optional<Origin> remembered) {
    return registrar.register(
        new Registration(
            WORKER, Address.loopback(2), "m", "", 1, 1, "w", Release.CURRENT, remembered));
  }
}
