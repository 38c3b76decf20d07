package io.stowage.coordinator.activity;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.membership.WorkerLoadMonitor;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What is going on in the whole cluster, as the system tables show it. Each job's coordinator is
 * asked when a query needs it, so none of this passes through the catalog's log.
 *
 * @param peers gives the client for another coordinator
 */
public record ClusterActivity(
    ClusterView view,
    LocalActivity local,
    Function<NodeAddress, CoordinatorActivityApi> peers,
    WorkerLoadMonitor workerLoad,
    ClusterLoadHistory loadHistory) {
  /** For a coordinator that has no sockets, and so hears nothing from any other node. */
  public static ClusterActivity withoutPeers(ClusterView view) {
    return new ClusterActivity(
        view,
        new LocalActivity(),
        _ -> new LocalActivity(),
        new WorkerLoadMonitor(),
        new ClusterLoadHistory());
  }

  /** The coordinators that are alive. */
  public Stream<CoordinatorId> coordinators() {
    return view.topology().liveCoordinators().stream().map(RegisteredCoordinator::id);
  }

  /** The live coordinator of the same name, which has its folder; or else the same one. */
  public CoordinatorId successorOf(CoordinatorId coordinator) {
    return coordinators()
        .filter(live -> live.name().equals(coordinator.name()))
        .findAny()
        .orElse(coordinator);
  }

  /**
   * Asks a coordinator. The answer is empty if it has since died or restarted, or does not answer
   * in time.
   */
  public <T> Optional<T> ask(
      CoordinatorId coordinator, Function<CoordinatorActivityApi, T> question) {
    if (coordinator.name().equals(view.self().name())) {
      return Optional.of(question.apply(local));
    }
    try {
      return view.topology().liveCoordinators().stream()
          .filter(other -> other.id().equals(coordinator))
          .findAny()
          .map(other -> question.apply(peers.apply(other.address())));
    } catch (StowageException _) {
      return Optional.empty();
    }
  }
}
