package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Runs one seed in which a table moves between an ordinary user's own schema and public, while her
 * clients insert into it, read it through a view, and erase a column of it. None may ever be told
 * that the table is missing, and once all has healed no disk may have an erased value.
 */
public final class MovesAndErasureScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final String USER = "clerk";
  private static final int STEPS = 5;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, simulation -> new Run(simulation).run());
  }

  private static final class Run {
    private final SimulationEventLoop simulation;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;

    /** All of the user's clients share it, and so her numbering of job keys. */
    private final SimulatedSqlClient clerk;

    private final List<String> erased = new ArrayList<>();
    private long rows = 50;
    private boolean isInPublic;

    Run(SimulationEventLoop simulation) {
      this.simulation = simulation;
      cluster = new SimulatedCluster(simulation);
      process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
      clerk = new SimulatedSqlClient(simulation, cluster, USER, PlannerMode.values());
    }

    void run() {
      var checker = new SimulationInvariantChecker(simulation, cluster);
      cluster.coordinators.forEach(cluster::startCoordinator);
      cluster.hosts.forEach(cluster::startWorker);
      SimulationScenario.finish(
          simulation, List.of(SimulationScenario.start(process, this::prepare)));

      List<Future<?>> clients =
          List.of(repeat(STEPS, this::move), repeat(STEPS, this::use), repeat(2, this::erase));
      new SimulatedFaultInjector(simulation, cluster).start();
      simulation.runUntil(() -> clients.stream().allMatch(Future::isDone), LONGEST_FAULT_PHASE);
      simulation.endFaults();
      SimulationScenario.finish(simulation, clients);
      simulation.runFor(AFTERMATH);
      SimulationScenario.heal(simulation, checker);

      SimulationScenario.finish(
          simulation, List.of(SimulationScenario.start(process, this::verifyRows)));
      erased.forEach(
          value -> simulation.check(!isOnDisk(value), "an erased value is on a disk", value));
    }

    private void prepare() throws InterruptedException {
      var admin =
          new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.AWARE);
      admin.insist("CREATE USER " + USER);
      admin.insist("GRANT CREATE ON SCHEMA public TO " + USER);
      clerk.insist(
          "CREATE TABLE t PARTITIONED BY HASH (k) AS SELECT k FROM generate_series(1::bigint, %d) g(k)"
              .formatted(rows));
      clerk.insist("CREATE VIEW total AS SELECT count(k) AS n FROM t");
    }

    private void move() throws InterruptedException {
      if (clerk.write("ALTER TABLE t SET SCHEMA " + (isInPublic ? USER : "public"))) {
        isInPublic = !isInPublic;
        simulation.count("table moved within the search path");
      }
    }

    private void use() throws InterruptedException {
      switch (simulation.random().nextInt(4)) {
        case 0 -> clerk.write("COMMENT ON TABLE t IS 'parcels'");
        // Its COMMIT may bring back files that have been erased meanwhile.
        case 1 -> clerk.write("BEGIN; UPDATE t SET k = k WHERE k = 1; COMMIT");
        default -> rows += clerk.write("INSERT INTO t (k) VALUES (0)") ? 1 : 0;
      }
      if (clerk.ask("TABLE total") instanceof SimulatedClientAnswer.Done answer) {
        requireRows(answer);
      }
    }

    private void erase() throws InterruptedException {
      String value = "zq8secret4kx" + erased.size();
      clerk.insist("ALTER TABLE t ADD COLUMN note TEXT");
      clerk.insist("UPDATE t SET note = '%s' WHERE k = 7".formatted(value));
      simulation.check(isOnDisk(value), "a value cannot be found on the disks", value);
      clerk.insist("ALTER TABLE t DROP COLUMN note");
      clerk.insist(
          simulation.chance(0.5)
              ? "ALTER TABLE t COMPACT"
              : "BEGIN; ALTER TABLE t COMPACT; COMMIT");
      erased.add(value);
    }

    private void verifyRows() throws InterruptedException {
      requireRows(clerk.ask("TABLE total"));
      requireRows(clerk.ask("SELECT count(*) FROM %s.t".formatted(isInPublic ? "public" : USER)));
    }

    private void requireRows(SimulatedClientAnswer answer) {
      simulation.check(
          answer instanceof SimulatedClientAnswer.Done done
              && done.rows().equals(List.of(List.of(rows))),
          "rows were lost or doubled",
          rows + " were confirmed, and the answer is " + answer);
    }

    private boolean isOnDisk(String value) {
      return cluster.hosts.stream()
          .map(SimulatedCluster.WorkerHost::disk)
          .anyMatch(
              disk ->
                  disk.names().stream()
                      .anyMatch(
                          name ->
                              new String(disk.read(name), StandardCharsets.ISO_8859_1)
                                  .contains(value)));
    }

    private Future<?> repeat(int steps, SimulationScenario.ClientTask step) {
      return SimulationScenario.start(process, () -> SimulationScenario.repeat(steps, clerk, step));
    }
  }
}
