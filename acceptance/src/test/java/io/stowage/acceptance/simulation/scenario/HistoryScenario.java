package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.optimizer.PlannerMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs one seed in which a table is changed, compacted, split, dropped, undropped, restored and
 * cloned, while another client reads its old versions. Each must have exactly the rows of its time.
 * At the end their retention runs out, and then no disk may have a file of theirs.
 */
public final class HistoryScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int STEPS = 14;
  private static final int FIRST_ROWS = 60;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(70);
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return SimulationScenario.resultOf(seed, verbose, simulation -> new Run(simulation).run());
  }

  /** What a source in FROM must hold for good. */
  private record ExpectedRows(String source, List<Long> keys) {}

  private static final class Run {
    private final SimulationEventLoop simulation;
    private final SimulatedCluster cluster;
    private final SimulatedProcess process;
    private final SimulatedSqlClient client;
    private final List<ExpectedRows> versions = new ArrayList<>();
    private final List<ExpectedRows> clones = new ArrayList<>();
    private List<Long> keys = LongStream.rangeClosed(1, FIRST_ROWS).boxed().toList();
    private long lastKey = FIRST_ROWS;

    Run(SimulationEventLoop simulation) {
      this.simulation = simulation;
      cluster = new SimulatedCluster(simulation);
      cluster.catalog.keepHistory();
      process = new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());
      client =
          new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    }

    void run() {
      var checker = new SimulationInvariantChecker(simulation, cluster);
      cluster.coordinators.forEach(cluster::startCoordinator);
      cluster.hosts.subList(0, cluster.hosts.size() - 1).forEach(cluster::startWorker);
      finish(this::prepare);
      simulation.after(
          simulation.between(Duration.ofMillis(1), AFTERMATH),
          () -> cluster.startWorker(cluster.hosts.getLast()));
      List<Future<?>> clients = List.of(repeat(this::change), repeat(this::read));
      new SimulatedFaultInjector(simulation, cluster).start();
      simulation.runUntil(() -> clients.stream().allMatch(Future::isDone), LONGEST_FAULT_PHASE);
      simulation.endFaults();
      SimulationScenario.finish(simulation, clients);
      simulation.runFor(AFTERMATH);
      SimulationScenario.heal(simulation, checker);
      finish(() -> verify(versions));

      finish(() -> client.insist("ALTER TABLE t SET RETENTION '1 second'"));
      simulation.runFor(AFTERMATH);
      SimulationScenario.heal(simulation, checker);
      requireExpired();
      finish(() -> verify(List.of(new ExpectedRows("t", keys))));
      finish(() -> verify(clones));
    }

    private void prepare() throws InterruptedException {
      client.insist(
          "CREATE TABLE t PARTITIONED BY HASH (k) PARTITIONS 2 SORTED BY (k) AS "
              + series(1, FIRST_ROWS));
      noteVersion();
    }

    private void change() throws InterruptedException {
      long digit = simulation.random().nextInt(5);
      Predicate<Long> stays = key -> key % 5 != digit;
      ExpectedRows past = simulation.anyOf(versions);
      switch (simulation.random().nextInt(10)) {
        case 0, 1 -> {
          lastKey += 10;
          become(
              "INSERT INTO t " + series(lastKey - 9, lastKey),
              Stream.concat(keys.stream(), LongStream.rangeClosed(lastKey - 9, lastKey).boxed()));
        }
        case 2 -> become("DELETE FROM t WHERE k % 5 = " + digit, keys.stream().filter(stays));
        case 3 ->
            become(
                "BEGIN; UPDATE t SET k = k WHERE k %% 7 = %d; COMMIT".formatted(digit),
                keys.stream());
        case 4 -> become("ALTER TABLE t COMPACT MINOR", keys.stream());
        case 5 -> become("ALTER TABLE t SPLIT PARTITION 0", keys.stream());
        case 6 ->
            become(
                "CREATE OR REPLACE TABLE t PARTITIONED BY HASH (k) AS SELECT k FROM " + past.source,
                past.keys.stream());
        case 7 ->
            become("ALTER TABLE " + past.source.replace("FOR", "RESTORE FOR"), past.keys.stream());
        case 8 -> {
          client.insist("DROP TABLE t");
          client.insist("UNDROP TABLE t");
          noteVersion();
        }
        default -> {
          String name = "c" + clones.size();
          client.insist("CREATE TABLE %s CLONE %s".formatted(name, past.source));
          client.insist("DELETE FROM %s WHERE k %% 5 = %d".formatted(name, digit));
          clones.add(new ExpectedRows(name, past.keys.stream().filter(stays).toList()));
        }
      }
    }

    private void become(String sql, Stream<Long> next) throws InterruptedException {
      if (client.write(sql)) {
        keys = next.toList();
        noteVersion();
      }
    }

    private void noteVersion() throws InterruptedException {
      while (true) {
        if (client.ask("SELECT max(version) FROM system.table_history WHERE name = 't'")
            instanceof SimulatedClientAnswer.Done(List<List<Long>> rows)) {
          versions.add(new ExpectedRows("t FOR VERSION AS OF " + rows.getFirst().getFirst(), keys));
          return;
        }
        client.pause();
      }
    }

    private void read() throws InterruptedException {
      ExpectedRows expected =
          simulation.anyOf(Stream.concat(versions.stream(), clones.stream()).toList());
      if (ask(expected) instanceof SimulatedClientAnswer.Done answer) {
        simulation.count("old version or clone read");
        require(expected, answer);
      }
    }

    private void verify(List<ExpectedRows> all) throws InterruptedException {
      for (ExpectedRows expected : all) {
        require(expected, ask(expected));
      }
    }

    private SimulatedClientAnswer ask(ExpectedRows expected) throws InterruptedException {
      return client.ask("SELECT k FROM %s ORDER BY k".formatted(expected.source));
    }

    private void require(ExpectedRows expected, SimulatedClientAnswer answer) {
      simulation.check(
          answer.equals(
              new SimulatedClientAnswer.Done(
                  expected.keys.stream().sorted().map(List::of).toList())),
          "an old version or a clone has other rows than it had",
          List.of(expected, answer));
    }

    /** A version that ended while a clock was ahead is kept until that clock's time. */
    private void requireExpired() {
      var listing =
          new CatalogQuery.ListTableHistory(UserIdentity.ADMIN, Optional.of("t"), Optional.empty());
      for (HistoryEntry entry : cluster.catalog.peek(listing).entries()) {
        simulation.check(
            entry.ending().stream()
                .allMatch(ending -> ending.latest() - ending.at() > AFTERMATH.toMillis()),
            "a version outlived its retention",
            entry);
      }
    }

    private static String series(long first, long last) {
      return "SELECT k FROM generate_series(%d::bigint, %d) g(k)".formatted(first, last);
    }

    private Future<?> repeat(SimulationScenario.ClientTask step) {
      return SimulationScenario.start(
          process, () -> SimulationScenario.repeat(STEPS, client, step));
    }

    private void finish(SimulationScenario.ClientTask task) {
      SimulationScenario.finish(simulation, List.of(SimulationScenario.start(process, task)));
    }
  }
}
