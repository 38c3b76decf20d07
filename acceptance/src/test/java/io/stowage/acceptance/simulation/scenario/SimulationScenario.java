package io.stowage.acceptance.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.simulation.SimulationResult;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.optimizer.PlannerMode;
import io.stowage.worker.replica.ComputedCopyMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs one seed: first clients work while faults are injected, then the faults end and everything
 * must heal.
 */
public final class SimulationScenario implements BiFunction<Long, Boolean, SimulationResult> {
  private static final int CLIENTS = 3;
  private static final int STEPS = 4;

  /** Half of the runs have these two further clients, which use second layouts and compaction. */
  private static final String MAINTAINER = "user" + CLIENTS;

  private static final String READER = "user" + (CLIENTS + 1);
  private static final int LAYOUT_STEPS = 8;

  /** Half of the runs have this many further clients, which delete, update and merge. */
  private static final int CHANGERS = 2;

  /** Every third seed has these further clients, which send transactions and renames. */
  private static final List<String> TRANSACTORS = List.of("teller0", "teller1");

  private static final int TRANSACTION_STEPS = 5;
  private static final Duration LONGEST_FAULT_PHASE = Duration.ofSeconds(45);
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(5);

  /** Longer than every fault that has begun, and than the delay of every message. */
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  /** In every other run of so many seeds, holders compute every copy that they can. */
  private static final int SEEDS_PER_COPY_MODE = 100;

  /** Likewise, tables keep their history. */
  private static final int SEEDS_PER_HISTORY_MODE = 200;

  interface ClientTask {
    void run() throws InterruptedException;
  }

  @Override
  public SimulationResult apply(Long seed, Boolean verbose) {
    return resultOf(
        seed,
        verbose,
        simulation ->
            run(
                simulation,
                seed % 2 == 1,
                seed % 3 == 2 ? TRANSACTORS : List.of(),
                seed / SEEDS_PER_COPY_MODE % 2 == 1
                    ? ComputedCopyMode.ALWAYS
                    : ComputedCopyMode.AUTO,
                seed / SEEDS_PER_HISTORY_MODE % 2 == 1));
  }

  static SimulationResult resultOf(
      long seed, boolean verbose, Consumer<SimulationEventLoop> scenario) {
    SimulationEventLoop simulation = SimulationEventLoop.begin(seed, verbose);
    Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, e) ->
            simulation.fail(
                e instanceof AssertionError broken
                    ? broken
                    : new AssertionError("a thread died of " + e, e)));
    try {
      scenario.accept(simulation);
      return new SimulationResult(seed, simulation.trace(), simulation.counts(), Optional.empty());
    } catch (AssertionError | RuntimeException e) {
      return new SimulationResult(seed, simulation.trace(), simulation.counts(), Optional.of(e));
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(usual);
    }
  }

  private static void run(
      SimulationEventLoop simulation,
      boolean withStoredJoin,
      List<String> transactors,
      ComputedCopyMode computedCopies,
      boolean withHistory) {
    SimulatedCluster cluster = new SimulatedCluster(simulation, computedCopies);
    if (withHistory) {
      cluster.catalog.keepHistory();
    }
    SimulationInvariantChecker checker = new SimulationInvariantChecker(simulation, cluster);
    SimulationWorkload workload = new SimulationWorkload(simulation);
    SimulatedSqlClient owner =
        new SimulatedSqlClient(simulation, cluster, BuiltInUsers.ADMIN, PlannerMode.values());
    SimulatedProcess clientProcess =
        new SimulatedProcess(simulation, cluster.network, "clients", Optional.empty());

    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.subList(0, cluster.hosts.size() - 1).forEach(cluster::startWorker);
    List<String> users =
        IntStream.range(0, CLIENTS + 2 + CHANGERS).mapToObj(i -> "user" + i).toList();
    finish(simulation, List.of(start(clientProcess, () -> createUsers(owner, users))));
    finish(simulation, List.of(start(clientProcess, () -> workload.prepare(owner))));
    boolean withLayouts = simulation.chance(0.5);
    SecondLayoutWorkload layouts = new SecondLayoutWorkload(simulation, cluster.catalog, workload);
    if (withLayouts) {
      finish(simulation, List.of(start(clientProcess, () -> layouts.prepare(owner))));
    }
    if (withLayouts && withStoredJoin) {
      finish(simulation, List.of(start(clientProcess, () -> layouts.addStoredJoin(owner))));
    }

    boolean withChanges = simulation.chance(0.5);
    RowChangeWorkload changes = new RowChangeWorkload(simulation);
    if (withChanges) {
      finish(simulation, List.of(start(clientProcess, () -> changes.prepare(owner))));
    }
    TransactionWorkload transactions = new TransactionWorkload(simulation);
    if (!transactors.isEmpty()) {
      finish(simulation, List.of(start(clientProcess, () -> createUsers(owner, transactors))));
      finish(simulation, List.of(start(clientProcess, () -> transactions.prepare(owner))));
    }
    simulation.after(
        simulation.between(Duration.ofMillis(1), AFTERMATH),
        () -> cluster.startWorker(cluster.hosts.getLast()));
    List<Future<?>> clients = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      SimulatedSqlClient client =
          new SimulatedSqlClient(simulation, cluster, "user" + i, PlannerMode.values());
      clients.add(start(clientProcess, () -> repeat(STEPS, client, () -> workload.step(client))));
    }
    for (int i = 0; withChanges && i < CHANGERS; i++) {
      SimulatedSqlClient client =
          new SimulatedSqlClient(
              simulation, cluster, "user" + (CLIENTS + 2 + i), PlannerMode.values());
      clients.add(start(clientProcess, () -> repeat(STEPS, client, () -> changes.step(client))));
    }
    SimulatedSqlClient reader =
        new SimulatedSqlClient(simulation, cluster, READER, PlannerMode.AWARE);
    if (withLayouts) {
      SimulatedSqlClient maintainer =
          new SimulatedSqlClient(simulation, cluster, MAINTAINER, PlannerMode.values());
      clients.add(
          start(
              clientProcess,
              () -> repeat(LAYOUT_STEPS, maintainer, () -> layouts.maintain(maintainer))));
      clients.add(
          start(clientProcess, () -> repeat(LAYOUT_STEPS, reader, () -> layouts.read(reader))));
    }
    for (String user : transactors) {
      var client = new SimulatedSqlClient(simulation, cluster, user, PlannerMode.values());
      clients.add(
          start(
              clientProcess,
              () -> repeat(TRANSACTION_STEPS, client, () -> transactions.step(client))));
    }
    if (withLayouts && withStoredJoin) {
      cluster
          .catalog
          .delayedBegins()
          .enable(
              plan ->
                  clients.add(start(clientProcess, () -> layouts.refreshLayoutsOf(plan, owner))));
    }
    long computedBeforeFaults = cluster.computedBytes();
    new SimulatedFaultInjector(simulation, cluster).start();
    simulation.runUntil(() -> clients.stream().allMatch(Future::isDone), LONGEST_FAULT_PHASE);

    if (cluster.computedBytes() > computedBeforeFaults) {
      simulation.count("copy computed during faults");
    }
    simulation.endFaults();
    simulation.runFor(AFTERMATH);
    finish(simulation, clients);
    heal(simulation, checker);
    finish(simulation, List.of(start(clientProcess, () -> workload.verify(owner))));
    if (withLayouts) {
      finish(simulation, List.of(start(clientProcess, () -> layouts.verify(reader))));
    }
    if (withChanges) {
      finish(simulation, List.of(start(clientProcess, () -> changes.verify(owner))));
    }
    if (!transactors.isEmpty()) {
      finish(simulation, List.of(start(clientProcess, () -> transactions.verify(owner))));
    }
    for (String table : workload.neverMade()) {
      assertThat(cluster.catalog.peek(new CatalogQuery.ReadManifest(table)))
          .as("the table of a failed job")
          .isEmpty();
    }
  }

  /** The users are superusers, because they all change the same tables. */
  private static void createUsers(SimulatedSqlClient admin, List<String> users)
      throws InterruptedException {
    for (String user : users) {
      assertThat(admin.write("CREATE USER %s SUPERUSER".formatted(user))).isTrue();
    }
  }

  static void repeat(int steps, SimulatedSqlClient client, ClientTask task)
      throws InterruptedException {
    for (int step = 0; step < steps; step++) {
      client.pause();
      task.run();
    }
  }

  static void heal(SimulationEventLoop simulation, SimulationInvariantChecker checker) {
    for (long left = TIME_TO_HEAL.toSeconds(); checker.remainingProblem().isPresent(); left--) {
      if (left == 0) {
        throw new AssertionError(checker.remainingProblem().orElseThrow());
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  static void finish(SimulationEventLoop simulation, List<Future<?>> tasks) {
    if (!simulation.runUntil(() -> tasks.stream().allMatch(Future::isDone), TIME_TO_HEAL)) {
      throw new AssertionError("a client never got an outcome");
    }
  }

  static Future<?> start(SimulatedProcess process, ClientTask task) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    process.start(
        () -> {
          try {
            task.run();
            done.complete(true);
          } catch (InterruptedException e) {
            throw new AssertionError("nothing interrupts a client", e);
          }
        });
    return done;
  }
}
