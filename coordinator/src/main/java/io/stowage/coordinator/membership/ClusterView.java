package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerDirectory;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator's own identity, and its copy of the topology. Reading them never blocks. */
public final class ClusterView implements WorkerDirectory {
  private final Catalog catalog;
  private final Supplier<MembershipCatalogCommand.RegisterCoordinator> registrations;
  private final Consumer<CatalogOrigin> onJoining;
  private final AtomicLong requests = new AtomicLong();
  private final Lock reading = new ReentrantLock();
  private long served;
  private MembershipCatalogCommand.@Nullable RegisterCoordinator unanswered;
  private volatile @Nullable KnownState known;

  private record KnownState(CatalogOrigin origin, CoordinatorId self, ClusterTopology topology) {}

  /**
   * Each of the {@code registrations} must have a new token. The first refresh registers, and tells
   * {@code onJoining} with which catalog.
   */
  public ClusterView(
      Catalog catalog,
      Supplier<MembershipCatalogCommand.RegisterCoordinator> registrations,
      Consumer<CatalogOrigin> onJoining) {
    this.catalog = catalog;
    this.onJoining = onJoining;
    this.registrations = registrations;
  }

  public CatalogOrigin origin() {
    return known().origin();
  }

  public CoordinatorId self() {
    return known().self();
  }

  public ClusterTopology topology() {
    return known().topology();
  }

  /** Whether no live coordinator has served for longer. That one does the background work. */
  public boolean isLongestServing() {
    KnownState state = known();
    return state.topology().coordinators().stream()
        .noneMatch(other -> other.alive() && other.id().incarnation() < state.self().incarnation());
  }

  @Override
  public Optional<NodeAddress> addressOf(WorkerId id) {
    return topology()
        .worker(id)
        .filter(worker -> worker.state() != WorkerState.DEAD)
        .map(worker -> worker.spec().address());
  }

  /**
   * Reads the topology as of some moment after this call began. Concurrent callers share one read.
   * A coordinator that finds itself declared dead registers again, under a new id.
   */
  public ClusterTopology refresh() {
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

  private KnownState read() {
    KnownState before = known;
    if (before != null) {
      ClusterTopology topology =
          catalog
              .call(new CatalogQuery.ReadTopology(before.topology().version()))
              .orElse(before.topology());
      if (topology.coordinators().stream()
          .anyMatch(each -> each.alive() && each.id().equals(before.self()))) {
        return new KnownState(before.origin(), before.self(), topology);
      }
    }
    unanswered = Objects.requireNonNullElseGet(unanswered, registrations);
    CoordinatorId self = catalog.call(unanswered);
    CatalogOrigin origin = catalog.call(new CatalogQuery.ReadOrigin()).orElseThrow();
    onJoining.accept(origin);
    KnownState after = new KnownState(origin, self, catalog.topology());
    unanswered = null;
    return after;
  }

  private KnownState known() {
    KnownState present = known;
    if (present == null) {
      throw new StowageException(
          SqlState.CONNECTION_FAILURE, "this coordinator has not reached the catalog yet");
    }
    return present;
  }
}
