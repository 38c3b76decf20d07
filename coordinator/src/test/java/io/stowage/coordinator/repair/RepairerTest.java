package io.stowage.coordinator.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.LiveAttempts;
import io.stowage.catalog.reply.Repairs;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.coordinator.membership.LoadMonitor;
import io.stowage.model.layout.Interval;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.link.LinkLoad;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.link.WorkerLink;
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
class RepairerTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");
  private static final WorkerId C = new WorkerId("c");
  private static final Duration DEADLINE = Duration.ofHours(1);
  private static final Topology TOPOLOGY =
      new Topology(1, new TreeMap<>(), List.of(), Placement.NONE, 1);

  private final LoadMonitor load = new LoadMonitor();
  private final List<Order> orders = new ArrayList<>();
  private final Repairer repairer =
      new Repairer(new Listing(), _ -> source(), load, Pace.of(DEADLINE), () -> this.now);
  private List<Repairs.Repair> listed = List.of();
  private Duration now = Duration.ZERO;

  private record Order(
      List<Long> attempts, Priority priority, CompletableFuture<Optional<Fault>> outcome) {}

  @Test
  void aThirdCopyWaitsForSpareCapacityUntilItsDeadline() {
    load.report(C, WorkerLoad.of(new LinkLoad(1)));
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
        .satisfies(order -> assertOrder(order, 50, Priority.FOREGROUND));

    load.report(C, WorkerLoad.IDLE);
    round();
    assertThat(orders).hasSize(2);
    assertOrder(orders.getLast(), 10, Priority.BACKGROUND);
  }

  @Test
  void aFileThatFallsToOneCopyStopsWaitingInTheBackground() {
    listed = List.of(repair(50, 2));
    round();
    load.report(C, WorkerLoad.of(new LinkLoad(1)));
    listed = List.of(repair(50, 1));
    round();

    assertThat(orders).hasSize(2);
    assertThat(orders.getFirst().outcome()).isCompletedExceptionally();
    assertOrder(orders.getLast(), 50, Priority.FOREGROUND);
  }

  @Test
  void aCoordinatorThatTakesOverKnowsHowLongCopiesHaveWaited() {
    load.report(C, WorkerLoad.of(new LinkLoad(1)));
    listed = List.of(repair(50, 2));
    repairer.standBy();
    now = DEADLINE;
    round();

    assertThat(orders)
        .singleElement()
        .satisfies(order -> assertOrder(order, 50, Priority.FOREGROUND));
  }

  @Test
  void aCopyThatItsWriterIsStillSendingIsNotSentAgain() {
    load.report(A, new WorkerLoad(LinkLoad.IDLE, 0, false, false, List.of(50L)));
    listed = List.of(repair(50, 2));
    IntStream.range(0, 5).forEach(_ -> round());
    load.report(A, WorkerLoad.IDLE);
    round();
    assertThat(orders).isEmpty();

    round();
    round();
    assertThat(orders).hasSize(1);
  }

  private void round() {
    var _ = repairer.round(TOPOLOGY, Instant.EPOCH);
  }

  private static void assertOrder(Order order, long attempt, Priority priority) {
    assertThat(order.attempts()).containsExactly(attempt);
    assertThat(order.priority()).isEqualTo(priority);
  }

  private static Repairs.Repair repair(long attempt, int copies) {
    List<WorkerId> holders = List.of(A, B).subList(0, copies);
    DataFile file = new DataFile(new FileId(attempt, 0, 0), Interval.ALL, 0, 1, 100, 0, holders);
    return new Repairs.Repair("t", file, copies, List.of(C), List.of());
  }

  /** Takes orders, and never finishes them. */
  private WorkerLink source() {
    return (WorkerLink)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {WorkerLink.class},
            (_, _, arguments) -> {
              List<Long> attempts =
                  ((List<?>) arguments[0])
                      .stream().map(file -> ((DataFile) file).id().attempt()).toList();
              orders.add(new Order(attempts, (Priority) arguments[2], new CompletableFuture<>()));
              return orders.getLast().outcome();
            });
  }

  private final class Listing implements Catalog {
    @Override
    @SuppressWarnings("unchecked")
    public <R> R call(Request<R> request) {
      return (R)
          (request instanceof Query.FindRepairs
              ? new Repairs(100, listed)
              : new LiveAttempts(100, Set.of()));
    }

    @Override
    public List<CatalogMember> members() {
      return List.of();
    }
  }
}
