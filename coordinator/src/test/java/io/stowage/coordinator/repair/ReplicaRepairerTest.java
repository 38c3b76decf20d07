package io.stowage.coordinator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.link.WorkerLoad;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which copies are ordered when, with a catalog that lists what the test says. */
class ReplicaRepairerTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");
  private static final Duration DEADLINE = Duration.ofHours(1);
  private static final ClusterTopology TOPOLOGY =
      new ClusterTopology(1, new TreeMap<>(), List.of(), ClusterPlacement.NONE, 1);

  private final WorkerLoadMonitor load = new WorkerLoadMonitor();
  private final List<CopyCall> orders = new ArrayList<>();
  private final ReplicaRepairer repairer =
      new ReplicaRepairer(
          new Listing(), _ -> source(), load, RepairSettings.of(DEADLINE), () -> this.now);
  private List<ReplicaRepairList.FileRepair> listed = List.of();
  private Duration now = Duration.ZERO;

  private record CopyCall(
      List<Long> attempts,
      TransferPriority priority,
      CompletableFuture<Optional<TaskFault>> outcome) {}

  @Test
  void aThirdCopyWaitsForSpareCapacityUntilItsDeadline() {
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(1)));
    listed = List.of(repair(50, 2));
    round();
    now = DEADLINE.minusSeconds(1);
    round();
    assertThat(orders).isEmpty();

    // This older file has only now lost a copy, so its hour starts here.
    listed = List.of(repair(10, 2), repair(50, 2));
    now = DEADLINE;
    round();
    assertThat(orders)
        .singleElement()
        .satisfies(order -> assertOrder(order, 50, TransferPriority.FOREGROUND));

    load.report(C, WorkerLoad.IDLE);
    round();
    assertThat(orders).hasSize(2);
    assertOrder(orders.getLast(), 10, TransferPriority.BACKGROUND);
  }

  @Test
  void aFileThatFallsToOneCopyStopsWaitingInTheBackground() {
    listed = List.of(repair(50, 2));
    round();
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(1)));
    listed = List.of(repair(50, 1));
    round();

    assertThat(orders).hasSize(2);
    assertThat(orders.getFirst().outcome()).isCompletedExceptionally();
    assertOrder(orders.getLast(), 50, TransferPriority.FOREGROUND);
  }

  @Test
  void aCopyIsShownUntilItEnds() {
    listed = List.of(repair(50, 1));
    round();
    now = Duration.ofSeconds(3);

    assertThat(repairer.underWay())
        .singleElement()
        .satisfies(
            copy ->
                assertThat(copy)
                    .extracting("source", "target", "files", "urgent", "runningMs")
                    .containsExactly(A, C, 1, true, 3000L));
    orders.getFirst().outcome().complete(Optional.empty());
    assertThat(repairer.underWay()).isEmpty();
  }

  @Test
  void aCoordinatorThatTakesOverKnowsHowLongCopiesHaveWaited() {
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(1)));
    listed = List.of(repair(50, 2));
    repairer.standBy();
    now = DEADLINE;
    round();

    assertThat(orders)
        .singleElement()
        .satisfies(order -> assertOrder(order, 50, TransferPriority.FOREGROUND));
  }

  @Test
  void aCopyThatItsWriterIsStillSendingIsNotSentAgain() {
    load.report(A, new WorkerLoad(NetworkLinkLoad.IDLE, 0, false, false, List.of(50L)));
    listed = List.of(repair(50, 2));
    IntStream.range(0, 5).forEach(_ -> round());
    load.report(A, WorkerLoad.IDLE);
    round();
    assertThat(orders).isEmpty();

    round();
    round();
    assertThat(orders).hasSize(1);
  }

  @Test
  void aLinkThatHasFallenIdleIsUsedAtOnce() {
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(1)));
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(0.9)));
    listed = List.of(repair(50, 2));
    round();

    assertOrder(orders.getFirst(), 50, TransferPriority.BACKGROUND);
  }

  @Test
  void aLostCopyGetsAQuarterOfAFullLinksTime() {
    round();
    load.report(C, WorkerLoad.of(new NetworkLinkLoad(1)));
    listed = List.of(repair(50, 2));
    for (int second = 0; second < 86; second++) {
      now = Duration.ofSeconds(second);
      if (repairer.underWay().stream().anyMatch(copy -> copy.runningMs() >= 10_000)) {
        orders.getLast().outcome().complete(Optional.empty());
      }
      round();
    }

    assertThat(orders)
        .hasSize(2)
        .allSatisfy(order -> assertOrder(order, 50, TransferPriority.FOREGROUND));
  }

  @Test
  void patienceGrowsWithTheBytesUpToAReboot() {
    RepairSettings settings = RepairSettings.of(DEADLINE);

    assertThat(settings.patienceFor(0)).hasSeconds(20);
    assertThat(settings.patienceFor(10_000_000_000L)).hasSeconds(60);
    assertThat(settings.patienceFor(1_400_000_000_000L)).hasMinutes(5);
  }

  private void round() {
    var _ = repairer.round(TOPOLOGY, Instant.EPOCH);
  }

  private static void assertOrder(CopyCall order, long attempt, TransferPriority priority) {
    assertThat(order.attempts()).containsExactly(attempt);
    assertThat(order.priority()).isEqualTo(priority);
  }

  private static ReplicaRepairList.FileRepair repair(long attempt, int copies) {
    List<WorkerId> holders = List.of(A, B).subList(0, copies);
    DataFile file =
        new DataFile(new FileId(attempt, 0, 0), RoutingInterval.ALL, 0, 1, 100, 0, holders);
    return new ReplicaRepairList.FileRepair("t", file, copies, List.of(C), List.of());
  }

  /** Takes orders, and never finishes them. */
  private WorkerApi source() {
    return (WorkerApi)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerApi.class},
            (_, _, arguments) -> {
              List<Long> attempts =
                  ((List<?>) arguments[0])
                      .stream().map(file -> ((DataFile) file).id().attempt()).toList();
              orders.add(
                  new CopyCall(
                      attempts, (TransferPriority) arguments[2], new CompletableFuture<>()));
              return orders.getLast().outcome();
            });
  }

  private final class Listing implements Catalog {
    @Override
    @SuppressWarnings("unchecked")
    public <R> R call(CatalogRequest<R> request) {
      return (R)
          (request instanceof CatalogQuery.FindRepairs
              ? new ReplicaRepairList(100, listed)
              : new LiveAttempts(100, Set.of()));
    }

    @Override
    public List<CatalogMember> members() {
      return List.of();
    }
  }
}
