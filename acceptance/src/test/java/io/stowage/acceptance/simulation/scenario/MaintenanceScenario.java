package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.cli.maintenance.WorkerDrain;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.table.WorkerId;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Runs one seed in which an operator takes backups, adds a worker and retires another, while rows
 * are deleted and compacted. At every second, the loss of any one machine must lose nothing.
 */
public final class MaintenanceScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int LONGEST_INTERVAL_SECONDS = 8;

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, MaintenanceScenario::run);
  }

  private static void run(SimulationEventLoop simulation) {
    SimulatedCluster cluster = new SimulatedCluster(simulation);
    SimulationInvariantChecker checker = new SimulationInvariantChecker(simulation, cluster);
    SimulationWorkload workload = new SimulationWorkload(simulation);
    RowChangeWorkload changes = new RowChangeWorkload(simulation);
    var client =
        new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    var process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
    Consumer<Future<?>> await = task -> SimulationScenario.finish(simulation, List.of(task));
    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.subList(0, cluster.hosts.size() - 1).forEach(cluster::startWorker);
    await.accept(SimulationScenario.start(process, () -> workload.prepare(client)));
    await.accept(SimulationScenario.start(process, () -> changes.prepare(client)));

    AtomicBoolean done = new AtomicBoolean();
    Future<?> changing =
        SimulationScenario.start(
            process,
            () -> {
              while (!done.get()) {
                changes.step(client);
                client.pause();
              }
            });
    SimulatedCluster.WorkerHost retiring = cluster.hosts.getFirst();
    List<Runnable> steps =
        List.of(
            () -> await.accept(cluster.operate(catalog -> backUp(catalog, 1))),
            () -> cluster.startWorker(cluster.hosts.getLast()),
            () -> await.accept(cluster.operate(catalog -> backUp(catalog, 2))),
            () -> {
              await.accept(cluster.operate(catalog -> drain(catalog, retiring.id())));
              cluster.worker(retiring).ifPresent(SimulatedProcess::crash);
              retiring.disk().empty();
            });
    for (Runnable step : steps) {
      step.run();
      for (int left = simulation.random().nextInt(LONGEST_INTERVAL_SECONDS); left >= 0; left--) {
        checker.checkAnyMachineMayBeLost();
        simulation.runFor(Duration.ofSeconds(1));
      }
    }

    done.set(true);
    simulation.endFaults();
    await.accept(changing);
    checker.checkAnyMachineMayBeLost();
    cluster.command(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    SimulationScenario.heal(simulation, checker);
    await.accept(SimulationScenario.start(process, () -> workload.verify(client)));
    await.accept(SimulationScenario.start(process, () -> changes.verify(client)));
  }

  private static void backUp(Catalog catalog, long backup) {
    catalog.call(new ReplicaCatalogCommand.PinBackup(backup));
    catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.of(backup)));
  }

  private static void drain(Catalog catalog, WorkerId worker) {
    WorkerDrain drain = new WorkerDrain(catalog, worker);
    drain.begin();
    drain.await(_ -> {});
  }
}
