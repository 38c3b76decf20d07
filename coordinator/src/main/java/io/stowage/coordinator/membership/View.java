package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Directory;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator's own identity, and its copy of the topology. Reading them never blocks. */
public final class View implements Directory {
  private final Catalog catalog;
  private final Supplier<NodeCommand.RegisterCoordinator> registrations;
  private final Consumer<Origin> onJoining;
  private final AtomicLong requests = new AtomicLong();
  private final Lock reading = new ReentrantLock();
  private long served;
  private NodeCommand.@Nullable RegisterCoordinator unanswered;
  private volatile @Nullable Known known;

  private record Known(Origin origin, CoordinatorId self, Topology topology) {}

  /**
   * Each of the {@code registrations} must have a new token. The first refresh registers, and tells
   * {@code onJoining} with which catalog.
   */
  public View(
      Catalog catalog,
      Supplier<NodeCommand.RegisterCoordinator> registrations,
      Consumer<Origin> onJoining) {
    this.catalog = catalog;
    this.onJoining = onJoining;
    this.registrations = registrations;
  }

  public Origin origin() {
    return known().origin();
  }

  public CoordinatorId self() {
    return known().self();
  }

  public Topology topology() {
    return known().topology();
  }

  @Override
  public Optional<Address> addressOf(WorkerId id) {
    return topology()
        .worker(id)
        .filter(worker -> worker.state() != WorkerState.DEAD)
        .map(worker -> worker.spec().address());
  }

  /**
   * Reads the topology as of some moment after this call began. Concurrent callers share one read.
   * A coordinator that finds itself declared dead registers again, under a new id.
   */
  public Topology refresh() {
    long request = requests.incrementAndGet();
    reading.lock();
    try {
      if (served < request) {
        long covered = requests.get();
        known = read();
        served = covered;
      }
      return topology();
    } finally {
      reading.unlock();
    }
  }

  private Known read() {
    Known before = known;
    if (before != null) {
      Topology topology =
          catalog
              .call(new Query.ReadTopology(before.topology().version()))
              .orElse(before.topology());
      if (topology.coordinators().stream()
          .anyMatch(each -> each.alive() && each.id().equals(before.self()))) {
        return new Known(before.origin(), before.self(), topology);
      }
    }
    unanswered = Objects.requireNonNullElseGet(unanswered, registrations);
    CoordinatorId self = catalog.call(unanswered);
    Origin origin = catalog.call(new Query.ReadOrigin()).orElseThrow();
    onJoining.accept(origin);
    Known after = new Known(origin, self, catalog.topology());
    unanswered = null;
    return after;
  }

  private Known known() {
    Known present = known;
    if (present == null) {
      throw new StowageException(
          SqlState.CONNECTION_FAILURE, "this coordinator has not reached the catalog yet");
    }
    return present;
  }
}
