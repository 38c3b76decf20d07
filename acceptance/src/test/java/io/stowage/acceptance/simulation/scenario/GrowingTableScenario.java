package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.LongStream;

/**
 * Runs one seed in which rising keys are appended to a range table, while its columns are added,
 * converted, renamed and dropped, and faults are injected. With an even seed a client splits its
 * ranges. With an odd one it grows until the system does, and no type is changed, since the system
 * leaves a table alone that has just been written anew.
 */
public final class GrowingTableScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int STEPS = 8;
  private static final int SMALL_BATCH = 100;
  private static final int LARGE_BATCH = 17_000;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(60);
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  /** A join in place loses any row that is in the wrong range or out of order. */
  private static final String TOTALS =
      "SELECT count(*), sum(a.k)::bigint, sum(b.v)::bigint FROM t a JOIN t b USING (k)";

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(
        seed, verbose, simulation -> new Run(simulation, seed % 2 == 0).run());
  }

  private static final class Run {
    private final SimulationEventLoop simulation;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final SimulatedSqlClient admin;
    private final boolean splitsByHand;
    private final int batch;

    /** The keys from 1 to this one are confirmed. */
    private long rows;

    private int addedColumns;

    Run(SimulationEventLoop simulation, boolean splitsByHand) {
      this.simulation = simulation;
      this.splitsByHand = splitsByHand;
      batch = splitsByHand ? SMALL_BATCH : LARGE_BATCH;
      cluster = new SimulatedCluster(simulation);
      process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
      admin = new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    }

    void run() {
      var checker = new SimulationInvariantChecker(simulation, cluster);
      cluster.coordinators.forEach(cluster::startCoordinator);
      cluster.hosts.forEach(cluster::startWorker);
      SimulationScenario.finish(simulation, List.of(repeat(1, this::prepare)));

      List<Future<?>> clients =
          List.of(
              repeat(splitsByHand ? STEPS : 3, this::append),
              repeat(splitsByHand ? STEPS : 0, this::split),
              repeat(STEPS, this::read),
              repeat(splitsByHand ? 2 : 0, this::convert),
              repeat(2, this::addAndDropColumn));
      new SimulatedFaultInjector(simulation, cluster).start();
      simulation.runUntil(() -> clients.stream().allMatch(Future::isDone), LONGEST_FAULT_PHASE);
      simulation.endFaults();
      SimulationScenario.finish(simulation, clients);
      healAndVerify(checker);
      // One more batch, so that the table also grows after its last change of columns.
      SimulationScenario.finish(simulation, List.of(repeat(1, this::append)));
      healAndVerify(checker);
    }

    private void healAndVerify(SimulationInvariantChecker checker) {
      simulation.runFor(AFTERMATH);
      SimulationScenario.heal(simulation, checker);
      SimulationScenario.finish(simulation, List.of(repeat(1, this::verify)));
    }

    private void prepare() throws InterruptedException {
      admin.insist(
          "CREATE TABLE t (c INTEGER, k BIGINT, v INTEGER) PARTITIONED BY RANGE (k) BOUNDS (20, 40) SORTED BY (k)");
      append();
      admin.insist("ALTER TABLE t DROP c");
    }

    private void append() throws InterruptedException {
      admin.insist(
          "INSERT INTO t (k, v) SELECT i, 3 * i FROM generate_series(%d, %d) g(i)"
              .formatted(rows + 1, rows + batch));
      rows += batch;
    }

    private void split() throws InterruptedException {
      admin.write("ALTER TABLE t SPLIT LARGE PARTITIONS TARGET 60 ROWS");
    }

    private void convert() throws InterruptedException {
      alter(
          simulation.anyOf(
              List.of(
                  "ALTER v TYPE BIGINT", "ALTER v TYPE NUMERIC(12, 2)", "ALTER k TYPE INTEGER")));
    }

    /** Each new column has the name of a dropped one, and must show none of its values. */
    private void addAndDropColumn() throws InterruptedException {
      int initial = ++addedColumns;
      alter("ADD c INTEGER DEFAULT " + initial);
      requireNoRow("c IS DISTINCT FROM " + initial);
      admin.insist("UPDATE t SET c = -k WHERE k BETWEEN 35 AND 45");
      alter(splitsByHand ? "ALTER c TYPE BIGINT" : "ALTER c SET NOT NULL");
      alter("RENAME c TO d");
      requireNoRow(
          "d IS DISTINCT FROM CASE WHEN k BETWEEN 35 AND 45 THEN -k ELSE %d END"
              .formatted(initial));
      alter("DROP d");
    }

    private void alter(String change) throws InterruptedException {
      admin.insist("ALTER TABLE t " + change);
      if (!simulation.faultsHaveEnded()) {
        simulation.count("column changed during faults");
      }
    }

    private void requireNoRow(String condition) throws InterruptedException {
      simulation.check(
          number("SELECT count(*) FROM t WHERE " + condition) == 0,
          "a column has wrong values",
          condition);
    }

    /** The answer may include a batch that is yet to be confirmed. */
    private void read() throws InterruptedException {
      long before = rows;
      if (!(admin.ask(TOTALS) instanceof SimulatedClientAnswer.Done answer)) {
        return;
      }
      simulation.check(
          LongStream.iterate(before, n -> n <= rows + batch, n -> n + batch)
              .mapToObj(Run::totalsOf)
              .anyMatch(answer::equals),
          "a reader saw no version of the table",
          List.of(before, rows, answer));
    }

    private void verify() throws InterruptedException {
      SimulatedClientAnswer answer = admin.ask(TOTALS);
      simulation.check(
          answer.equals(totalsOf(rows)), "rows were lost or doubled", List.of(rows, answer));
      if (number("SELECT count(*) FROM system.partitions") > 3) {
        simulation.count(splitsByHand ? "range split by hand" : "range split by the system");
      }
    }

    private static SimulatedClientAnswer totalsOf(long rows) {
      long sum = rows * (rows + 1) / 2;
      return new SimulatedClientAnswer.Done(List.of(List.of(rows, sum, 3 * sum)));
    }

    private long number(String query) throws InterruptedException {
      while (true) {
        if (admin.ask(query) instanceof SimulatedClientAnswer.Done answer) {
          return answer.rows().getFirst().getFirst();
        }
        admin.pause();
      }
    }

    private Future<?> repeat(int steps, SimulationScenario.ClientTask step) {
      return SimulationScenario.start(process, () -> SimulationScenario.repeat(steps, admin, step));
    }
  }
}
