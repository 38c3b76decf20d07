package io.stowage.coordinator.membership;

import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Testimony;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which nodes to declare dead. A wrong declaration costs time and never a right answer, but
 * a coordinator that is itself cut off must not keep declaring everyone else dead.
 */
final class Inquest {
  static final Duration PATIENCE = CoordinatorLink.HEARTBEAT.multipliedBy(6);
  static final Duration PATIENCE_IN_ISOLATION = PATIENCE.multipliedBy(10);

  private Inquest() {}

  /**
   * A node is dead if neither this coordinator nor any other that replied has heard from it in
   * time.
   */
  static List<NodeCommand<?>> findings(
      Topology topology, CoordinatorId self, Silences silences, List<Testimony> testimonies) {
    Set<Long> silent = silences.longerThan(PATIENCE);
    Set<Long> dead =
        new HashSet<>(
            testimonies.isEmpty() && seemsIsolated(topology, self, silences)
                ? silences.longerThan(PATIENCE_IN_ISOLATION)
                : silent);
    testimonies.forEach(testimony -> dead.retainAll(testimony.silent()));
    List<NodeCommand<?>> commands = new ArrayList<>();
    for (Worker worker : topology.workers().values()) {
      if (dead.contains(worker.incarnation())) {
        commands.add(new NodeCommand.DeclareWorkerDead(worker.id(), worker.incarnation()));
      }
    }
    for (Coordinator other : topology.coordinators()) {
      if (dead.contains(other.id().incarnation())) {
        commands.add(new NodeCommand.DeclareCoordinatorDead(other.id()));
      }
    }
    return commands;
  }

  /**
   * This coordinator seems isolated if most workers have gone quiet and there are other
   * coordinators, which may hear them. It uses half the timeout. Otherwise the first worker to
   * reach the full timeout would look like a single failure.
   */
  private static boolean seemsIsolated(Topology topology, CoordinatorId self, Silences silences) {
    Set<Long> silent = silences.longerThan(PATIENCE.dividedBy(2));
    List<Worker> serving = topology.workers().values().stream().filter(Worker::serves).toList();
    long unheard = serving.stream().filter(worker -> silent.contains(worker.incarnation())).count();
    return 2 * unheard > serving.size()
        && topology.coordinators().stream()
            .anyMatch(other -> other.alive() && !other.id().equals(self));
  }
}
