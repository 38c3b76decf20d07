package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.acceptance.simulation.scenario.SimulationScenario.ClientTask;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Starts a cluster whose invariants are checked, and runs clients on it with or without faults. */
final class ScenarioPhases {
  private final SimulationEventLoop simulation;
  private final SimulatedCluster cluster;
  private final SimulationInvariantChecker checker;
  private final SimulatedProcess clients;

  ScenarioPhases(SimulationEventLoop simulation, SimulatedCluster cluster) {
    this.simulation = simulation;
    this.cluster = cluster;
    checker = new SimulationInvariantChecker(simulation, cluster);
    clients = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.forEach(cluster::startWorker);
  }

  Future<?> start(ClientTask task) {
    return SimulationScenario.start(clients, task);
  }

  /** Starts a client for each step, which takes it so many times. */
  List<Future<?>> startRepeating(int times, SimulatedSqlClient client, ClientTask... steps) {
    return Stream.of(steps)
        .<Future<?>>map(step -> start(() -> SimulationScenario.repeat(times, client, step)))
        .toList();
  }

  void run(ClientTask task) {
    SimulationScenario.finish(simulation, List.of(start(task)));
  }

  /** Injects faults until these clients are done, or for so long, and then lets them finish. */
  void finishUnderFaults(List<Future<?>> started, Duration longest) {
    new SimulatedFaultInjector(simulation, cluster).start();
    simulation.runUntil(() -> started.stream().allMatch(Future::isDone), longest);
    simulation.endFaults();
    SimulationScenario.finish(simulation, started);
  }

  void heal() {
    SimulationScenario.heal(simulation, checker);
  }
}
