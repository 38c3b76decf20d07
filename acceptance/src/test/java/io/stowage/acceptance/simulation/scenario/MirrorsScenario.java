package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Runs one seed in which a narrow group gains and loses mirrors, while clients change its tables,
 * copy them, and query the copies, and faults are injected. In the end repair must have nothing
 * left to do.
 */
public final class MirrorsScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final String MIRRORS = "stowage.placement.mirrors";
  private static final int STEPS = 12;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);
  private static final Duration AFTERMATH = Duration.ofSeconds(35);
  private static final String DIGEST =
      "SELECT batch, count(*) AS n, CAST(sum(e.v * w.v) AS BIGINT) AS total"
          + " FROM entries e JOIN %s w ON e.k = w.k GROUP BY batch";

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    System.setProperty(MIRRORS, "2");
    try {
      return SimulationScenario.resultOf(seed, verbose, MirrorsScenario::run);
    } finally {
      System.clearProperty(MIRRORS);
    }
  }

  private static void run(SimulationEventLoop simulation) {
    var cluster = new SimulatedCluster(simulation);
    var workload = new SimulationWorkload(simulation);
    var admin =
        new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    var phases = new ScenarioPhases(simulation, cluster);
    phases.run(() -> prepare(simulation, workload, admin));

    simulation.runFor(Duration.ofSeconds(simulation.random().nextInt(15)));

    List<String> copies = new ArrayList<>(List.of("weights"));
    Iterator<String> names = IntStream.range(0, STEPS).mapToObj(i -> "copy" + i).iterator();
    List<Future<?>> clients =
        phases.startRepeating(
            STEPS,
            admin,
            () -> copy(simulation, admin, copies, names.next()),
            () -> workload.insert(admin),
            () -> workload.query(admin, DIGEST.formatted(simulation.anyOf(copies))),
            () -> vary(simulation, cluster, admin));
    phases.finishUnderFaults(clients, LONGEST_FAULT_PHASE);
    simulation.runFor(AFTERMATH);
    phases.heal();
    phases.run(
        () -> {
          for (String copy : copies) {
            workload.verify(admin, DIGEST.formatted(copy));
          }
        });
    simulation.runFor(AFTERMATH);
    var repairs = cluster.catalog.peek(new CatalogQuery.FindRepairs(1)).repairs();
    simulation.check(repairs.isEmpty(), "repair never came to rest", repairs);
  }

  private static void prepare(
      SimulationEventLoop simulation, SimulationWorkload workload, SimulatedSqlClient admin)
      throws InterruptedException {
    workload.prepare(admin);
    for (String sql :
        List.of(
            "ALTER TABLE weights SET PARTITIONED BY HASH (k) SORTED BY (k)",
            "ALTER TABLE weights REGROUP SLICES " + simulation.anyOf(List.of(1, 2)),
            "ALTER TABLE entries REGROUP WITH weights")) {
      while (!admin.write(sql)) {
        admin.pause();
      }
    }
    workload.insert(admin);
    for (int read = 0; read < TableUse.OFTEN; read++) {
      workload.read(admin);
    }
  }

  /** Each has all the rows of weights, so any of them gives the same digest. */
  private static void copy(
      SimulationEventLoop simulation, SimulatedSqlClient admin, List<String> copies, String name)
      throws InterruptedException {
    String how = simulation.chance(0.25) ? "CLONE" : "AS TABLE";
    if (admin.write("CREATE TABLE %s %s %s".formatted(name, how, simulation.anyOf(copies)))) {
      copies.add(name);
    }
    if (simulation.chance(0.3)) {
      var _ =
          admin.write("UPDATE %s SET v = v + 0 WHERE k < 9".formatted(simulation.anyOf(copies)));
    }
  }

  private static void vary(
      SimulationEventLoop simulation, SimulatedCluster cluster, SimulatedSqlClient admin)
      throws InterruptedException {
    if (simulation.chance(0.3)) {
      System.setProperty(MIRRORS, Integer.toString(simulation.random().nextInt(3)));
    }
    if (cluster
        .catalog
        .peek(new CatalogQuery.ReadManifest("weights"))
        .orElseThrow()
        .files()
        .stream()
        .anyMatch(file -> file.holders().size() > Copyset.COPIES + 1)) {
      simulation.count("table mirrored");
    }
    admin.pause();
  }
}
