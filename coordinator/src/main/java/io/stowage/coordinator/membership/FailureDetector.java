package io.stowage.coordinator.membership;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.SilentNodeReport;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which nodes to declare dead. A wrong declaration costs time and never a right answer, but
 * a coordinator that is itself cut off must not keep declaring everyone else dead.
 */
final class FailureDetector {
  /** For a coordinator, and for a worker whose machine does not answer either. */
  static final Duration TIMEOUT = CoordinatorApi.HEARTBEAT.multipliedBy(6);

  /** A worker whose port accepts connections is only paused, and still has all its task outputs. */
  static final Duration TIMEOUT_WHEN_PAUSED = CoordinatorApi.HEARTBEAT.multipliedBy(20);

  static final Duration TIMEOUT_WHEN_ISOLATED = TIMEOUT.multipliedBy(10);

  /**
   * A firewall can refuse connections too. So a refusal counts only once a heartbeat is missing: a
   * worker's own, or one in which workers vouch for a coordinator.
   */
  static final Duration TIMEOUT_WHEN_REFUSED = CoordinatorApi.HEARTBEAT.plusMillis(200);

  private FailureDetector() {}

  /** The incarnations that are dead as far as this coordinator can tell by itself. */
  static Set<Long> seeminglyDead(HeartbeatTracker tracker) {
    return tracker.silentLongerThan(
        (KnockAnswer answer) ->
            switch (answer) {
              case REFUSED -> TIMEOUT_WHEN_REFUSED;
              case NONE -> TIMEOUT;
              case ACCEPTED -> TIMEOUT_WHEN_PAUSED;
            });
  }

  /**
   * A node is dead if neither this coordinator nor any other that replied has heard from it in
   * time.
   */
  static List<MembershipCatalogCommand<?>> deadNodeCommands(
      ClusterTopology topology,
      CoordinatorId self,
      HeartbeatTracker tracker,
      List<SilentNodeReport> peerReports) {
    Set<Long> dead = new HashSet<>(seeminglyDead(tracker));
    if (peerReports.isEmpty()
        && topology.liveCoordinators().stream().anyMatch(other -> !other.id().equals(self))) {
      // Even the refusals may come from a firewall of this machine.
      dead.retainAll(
          tracker.silentLongerThan(
              seemsIsolated(topology, tracker) ? TIMEOUT_WHEN_ISOLATED : TIMEOUT));
    }
    peerReports.forEach(report -> dead.retainAll(report.silent()));
    List<MembershipCatalogCommand<?>> commands = new ArrayList<>();
    for (RegisteredWorker worker : topology.workers().values()) {
      if (dead.contains(worker.incarnation())) {
        commands.add(
            new MembershipCatalogCommand.DeclareWorkerDead(worker.id(), worker.incarnation()));
      }
    }
    for (RegisteredCoordinator other : topology.coordinators()) {
      if (dead.contains(other.id().incarnation())) {
        commands.add(new MembershipCatalogCommand.DeclareCoordinatorDead(other.id()));
      }
    }
    return commands;
  }

  /**
   * This coordinator seems isolated if most workers have gone quiet. It uses half the timeout.
   * Otherwise the first worker to reach the full timeout would look like a single failure.
   */
  private static boolean seemsIsolated(ClusterTopology topology, HeartbeatTracker tracker) {
    Set<Long> silent = tracker.silentLongerThan(TIMEOUT.dividedBy(2));
    List<RegisteredWorker> serving =
        topology.workers().values().stream().filter(RegisteredWorker::serves).toList();
    long unheard = serving.stream().filter(worker -> silent.contains(worker.incarnation())).count();
    return 2 * unheard > serving.size();
  }
}
