package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.table.WorkerId;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs one seed in which a table is split, regrouped, compacted and converted, and workers are
 * drained and let back, beside long transactions, an idle cursor, full disks and all other faults.
 * None of that may cost a copy, and repair must finish while the cursor is still open.
 */
public final class HousekeepingScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int STEPS = 10;
  private static final int ROWS = 100;
  private static final Duration FAULT_PHASE = Duration.ofSeconds(45);
  private static final Duration TIME_TO_REPAIR = Duration.ofMinutes(10);
  private static final String ALL_ROWS =
      "SELECT k, k AS v FROM generate_series(1, %d) g(k)".formatted(ROWS);
  private static final String INSERT = "INSERT INTO busy " + ALL_ROWS;
  private static final List<String> CHANGES =
      List.of(
          "COMPACT",
          "COMPACT MINOR",
          "SPLIT PARTITION 0",
          "REGROUP SLICES 1",
          "REGROUP SLICES 2",
          "REGROUP SLICES 1024",
          "ALTER v TYPE NUMERIC(20)",
          "ALTER v TYPE BIGINT");

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, HousekeepingScenario::run);
  }

  private static void run(SimulationEventLoop simulation) {
    var cluster = new SimulatedCluster(simulation);
    var invariants = new SimulationInvariantChecker(simulation, cluster);
    var copies = new CopyCountChecker(simulation, cluster, invariants);
    var process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
    var admin = new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.AWARE);
    Function<SimulationScenario.ClientTask, Future<?>> start =
        task -> SimulationScenario.start(process, task);
    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.forEach(cluster::startWorker);
    for (String table : List.of("busy", "follower", "still")) {
      String sql =
          "CREATE TABLE %s %s AS %s"
              .formatted(
                  table,
                  table.equals("still") ? "UNPARTITIONED PARTITIONS 4" : "PARTITIONED BY HASH (k)",
                  ALL_ROWS);
      SimulationScenario.finish(simulation, List.of(start.apply(() -> admin.insist(sql))));
    }

    AtomicBoolean repaired = new AtomicBoolean();
    AtomicLong rows = new AtomicLong(ROWS);
    Future<?> reader = start.apply(() -> keepCursorOpen(simulation, admin, repaired::get));
    List<Future<?>> writers =
        Stream.<SimulationScenario.ClientTask>of(
                () -> admin.write("ALTER TABLE busy " + simulation.anyOf(CHANGES)),
                () -> rows.addAndGet(admin.write(INSERT) ? ROWS : 0),
                () -> admin.write("INSERT INTO follower VALUES (0, 0)"),
                () ->
                    admin.keepOpen(
                        "INSERT INTO %s VALUES (0, 0)"
                            .formatted(simulation.anyOf(List.of("busy", "follower", "still"))),
                        () -> simulation.faultsHaveEnded() || simulation.chance(0.2)))
            .<Future<?>>map(
                step -> start.apply(() -> SimulationScenario.repeat(STEPS, admin, step)))
            .toList();
    WorkerId drained = drainAndLetBack(simulation, cluster);
    fillDisks(simulation, cluster);
    new SimulatedFaultInjector(simulation, cluster).start();
    simulation.runFor(FAULT_PHASE);
    simulation.endFaults();
    SimulationScenario.finish(simulation, writers);
    // Faults that have begun run their course, and may deliver the order to drain once more.
    simulation.runFor(FAULT_PHASE);
    cluster.command(new MembershipCatalogCommand.Drain(drained, false));
    for (long left = TIME_TO_REPAIR.toSeconds(); copies.fileInNeedOfRepair().isPresent(); left--) {
      if (left == 0) {
        throw new AssertionError(
            "a file was not repaired beside a cursor: " + copies.fileInNeedOfRepair());
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
    repaired.set(true);
    SimulationScenario.finish(simulation, List.of(reader));
    SimulationScenario.heal(simulation, invariants);
    long stored =
        cluster
            .catalog
            .peek(new CatalogQuery.ReadManifest("busy"))
            .orElseThrow()
            .table()
            .statistics()
            .rows();
    if (stored != rows.get()) {
      throw new AssertionError("the table has %d rows in place of %s".formatted(stored, rows));
    }
  }

  /** A cursor that has outlasted the faults must give all its rows. */
  private static void keepCursorOpen(
      SimulationEventLoop simulation, SimulatedSqlClient client, BooleanSupplier isOver)
      throws InterruptedException {
    while (!isOver.getAsBoolean()) {
      SimulatedClientAnswer answer = client.keepOpen("SELECT k FROM still", isOver);
      if (answer instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
        simulation.count("cursor read after the faults");
        simulation.check(
            rows.size() == ROWS && Set.copyOf(rows).size() == ROWS,
            "a cursor gave wrong rows",
            rows);
      } else {
        simulation.check(
            !isOver.getAsBoolean(), "a cursor failed although its data is there", answer);
        client.pause();
      }
    }
  }

  /** That leaves the worker with copies that are revoked, and that the cursor may still read. */
  private static WorkerId drainAndLetBack(
      SimulationEventLoop simulation, SimulatedCluster cluster) {
    Duration longest = Duration.ofSeconds(8);
    simulation.runFor(simulation.between(Duration.ofSeconds(1), longest));
    WorkerId worker =
        simulation
            .anyOf(cluster.catalog.peek(new CatalogQuery.ReadTopology(0)).orElseThrow().up())
            .id();
    for (boolean leaving : List.of(true, false)) {
      SimulationScenario.finish(
          simulation,
          List.of(
              cluster.operate(
                  catalog -> catalog.call(new MembershipCatalogCommand.Drain(worker, leaving)))));
      simulation.runFor(leaving ? longest : Duration.ZERO);
    }
    return worker;
  }

  /** Several at once, so that a third copy may have nowhere to go. */
  private static void fillDisks(SimulationEventLoop simulation, SimulatedCluster cluster) {
    Duration time = simulation.between(Duration.ofSeconds(1), FAULT_PHASE);
    cluster.hosts.stream()
        .filter(_ -> simulation.chance(0.4))
        .forEach(host -> host.disk().fill(time));
  }
}
