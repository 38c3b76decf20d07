package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Runs one seed in which a second layout is refreshed between a query's planning and its Begin,
 * again and again. Among random faults, that happens only once in some hundred seeds.
 */
public final class StaleLayoutScenario implements BiFunction<Long, Boolean, SimulationResult> {
  /** The network loses messages to the end, so the limit is for each step and not for their sum. */
  private static final Duration LONGEST_STEP = Duration.ofMinutes(1);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, StaleLayoutScenario::run);
  }

  private static void run(SimulationEventLoop simulation) {
    SimulatedCluster cluster = new SimulatedCluster(simulation);
    SimulationInvariantChecker checker = new SimulationInvariantChecker(simulation, cluster);
    SimulationWorkload workload = new SimulationWorkload(simulation);
    var layouts = new SecondLayoutWorkload(simulation, cluster.catalog, workload);
    var client = new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.AWARE);
    var process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.forEach(cluster::startWorker);

    var steps = new AtomicInteger();
    List<Future<?>> tasks = new ArrayList<>();
    cluster
        .catalog
        .delayedBegins()
        .enable(
            plan ->
                tasks.add(
                    SimulationScenario.start(
                        process, () -> layouts.refreshLayoutsOf(plan, client))));
    tasks.add(
        SimulationScenario.start(
            process,
            () -> {
              workload.prepare(client);
              layouts.readWhileLagging(client, steps::incrementAndGet);
            }));
    BooleanSupplier isDone = () -> tasks.stream().allMatch(Future::isDone);
    while (!isDone.getAsBoolean()) {
      int before = steps.get();
      if (!simulation.runUntil(() -> steps.get() > before || isDone.getAsBoolean(), LONGEST_STEP)) {
        throw new AssertionError("a client got no outcome after step " + before);
      }
    }
    for (long second = 0; second < Duration.ofNanos(simulation.nanos()).toSeconds(); second++) {
      simulation.count("second of the workload");
    }
    simulation.endFaults();
    SimulationScenario.heal(simulation, checker);
  }
}
