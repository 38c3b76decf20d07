package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Runs one seed in which two tables that are joined leave their co-location group, widen it, move
 * it and merge it again, while clients insert, query and alter them and faults are injected. The
 * background jobs that make a table follow the other race with all of that.
 */
public final class RegroupingScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final String STEP_BYTES = "stowage.placement.stepBytes";
  private static final int STEPS = 8;
  private static final int STEADY_ROUNDS = 3;
  private static final int READS_IN_A_ROUND = 10;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    if (seed % 2 == 1) {
      // The system then widens even these tiny tables a few slices at a time.
      System.setProperty(STEP_BYTES, "0");
    }
    try {
      return SimulationScenario.resultOf(seed, verbose, RegroupingScenario::run);
    } finally {
      System.clearProperty(STEP_BYTES);
    }
  }

  private static void run(SimulationEventLoop simulation) {
    var cluster = new SimulatedCluster(simulation);
    var workload = new SimulationWorkload(simulation);
    var admin =
        new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    var phases = new ScenarioPhases(simulation, cluster);
    phases.run(() -> prepare(workload, admin));

    List<Future<?>> clients =
        phases.startRepeating(
            STEPS,
            admin,
            () -> regroup(simulation, admin),
            () -> workload.step(admin),
            () -> workload.read(admin));
    phases.finishUnderFaults(clients, LONGEST_FAULT_PHASE);
    simulation.runFor(AFTERMATH);
    phases.heal();
    phases.run(() -> workload.verify(admin));
    phases.run(() -> checkRest(simulation, workload, admin));
  }

  /** The same queries, again and again, may move the tables at first, but then no more. */
  private static void checkRest(
      SimulationEventLoop simulation, SimulationWorkload workload, SimulatedSqlClient admin)
      throws InterruptedException {
    List<SimulatedClientAnswer> versions = new ArrayList<>();
    for (int round = 0; round < STEADY_ROUNDS; round++) {
      for (int read = 0; read < READS_IN_A_ROUND; read++) {
        workload.read(admin);
        admin.pause();
      }
      versions.add(admin.ask("SELECT layout_version FROM system.tables ORDER BY name"));
    }
    simulation.check(
        versions.getLast() instanceof SimulatedClientAnswer.Done
            && versions.getLast().equals(versions.get(STEADY_ROUNDS - 2)),
        "a steady load had tables regrouped again and again",
        versions.toString());
  }

  /** The workload sometimes replicates a table, which is then in no group. */
  private static void prepare(SimulationWorkload workload, SimulatedSqlClient admin)
      throws InterruptedException {
    workload.prepare(admin);
    while (!admin.write("ALTER TABLE weights SET PARTITIONED BY HASH (k) SORTED BY (k)")) {
      admin.pause();
    }
  }

  private static void regroup(SimulationEventLoop simulation, SimulatedSqlClient admin)
      throws InterruptedException {
    List<String> tables =
        simulation.anyOf(List.of(List.of("entries", "weights"), List.of("weights", "entries")));
    String alter = "ALTER TABLE " + tables.getFirst() + " REGROUP";
    if (admin.write(alter + " SLICES " + simulation.anyOf(List.of(1, 2, 4, 1024)))) {
      simulation.count("group resized");
    }
    if (simulation.chance(0.3) && admin.write(alter)) {
      simulation.count("group moved");
    }
    if (simulation.chance(0.5)
        && admin.write(
            "ALTER TABLE %s REGROUP WITH %s".formatted(tables.getLast(), tables.getFirst()))) {
      simulation.count("groups merged");
    }
  }
}
