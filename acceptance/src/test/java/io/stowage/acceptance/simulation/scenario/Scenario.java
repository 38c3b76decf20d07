package io.stowage.acceptance.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.simulation.Verdict;
import io.stowage.acceptance.simulation.machine.Node;
import io.stowage.acceptance.simulation.machine.World;
import io.stowage.catalog.request.Query;
import io.stowage.model.access.Users;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

/**
 * Runs one seed: first clients work while faults are injected, then the faults end and everything
 * must heal.
 */
public final class Scenario implements BiFunction<Long, Boolean, Verdict> {
  private static final int CLIENTS = 3;
  private static final int STEPS = 4;
  private static final Duration LONGEST_STORM = Duration.ofSeconds(45);
  private static final Duration TIME_TO_HEAL = Duration.ofMinutes(5);

  /** Longer than every fault that has begun, and than the delay of every message. */
  private static final Duration AFTERMATH = Duration.ofSeconds(35);

  private interface Errand {
    void run() throws InterruptedException;
  }

  @Override
  public Verdict apply(Long seed, Boolean verbose) {
    World world = World.begin(seed, verbose);
    Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, e) ->
            world.fail(
                e instanceof AssertionError broken
                    ? broken
                    : new AssertionError("a thread died of " + e, e)));
    try {
      run(world);
      return new Verdict(seed, world.trace(), world.counts(), Optional.empty());
    } catch (AssertionError | RuntimeException e) {
      return new Verdict(seed, world.trace(), world.counts(), Optional.of(e));
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(usual);
    }
  }

  private static void run(World world) {
    Cluster cluster = new Cluster(world);
    Auditor auditor = new Auditor(world, cluster);
    Workload workload = new Workload(world);
    Client owner = new Client(world, cluster, Users.ADMIN);
    Node people = new Node(world, cluster.network, "clients", Optional.empty());

    cluster.coordinators.forEach(cluster::startCoordinator);
    cluster.hosts.subList(0, cluster.hosts.size() - 1).forEach(cluster::startWorker);
    finish(world, List.of(start(people, () -> createUsers(owner))));
    finish(world, List.of(start(people, () -> workload.prepare(owner))));

    world.after(
        world.between(Duration.ofMillis(1), AFTERMATH),
        () -> cluster.startWorker(cluster.hosts.getLast()));
    List<Future<?>> clients = new ArrayList<>();
    for (int i = 0; i < CLIENTS; i++) {
      Client client = new Client(world, cluster, "user" + i);
      clients.add(start(people, () -> work(workload, client)));
    }
    new Nemesis(world, cluster).start();
    world.runUntil(() -> clients.stream().allMatch(Future::isDone), LONGEST_STORM);

    world.calmDown();
    world.runFor(AFTERMATH);
    finish(world, clients);
    heal(world, auditor);
    finish(world, List.of(start(people, () -> workload.verify(owner))));
    for (String table : workload.neverMade()) {
      assertThat(cluster.catalog.peek(new Query.ReadManifest(table)))
          .as("the table of a failed job")
          .isEmpty();
    }
  }

  /** The users are superusers, because they all change the same tables. */
  private static void createUsers(Client admin) throws InterruptedException {
    for (int i = 0; i < CLIENTS; i++) {
      assertThat(admin.write("CREATE USER user%d SUPERUSER".formatted(i))).isTrue();
    }
  }

  private static void work(Workload workload, Client client) throws InterruptedException {
    for (int step = 0; step < STEPS; step++) {
      client.pause();
      workload.step(client);
    }
  }

  private static void heal(World world, Auditor auditor) {
    for (long left = TIME_TO_HEAL.toSeconds(); auditor.unsettled().isPresent(); left--) {
      if (left == 0) {
        throw new AssertionError(auditor.unsettled().orElseThrow());
      }
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private static void finish(World world, List<Future<?>> errands) {
    if (!world.runUntil(() -> errands.stream().allMatch(Future::isDone), TIME_TO_HEAL)) {
      throw new AssertionError("a client never got an outcome");
    }
  }

  private static Future<?> start(Node node, Errand errand) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    node.start(
        () -> {
          try {
            errand.run();
            done.complete(true);
          } catch (InterruptedException e) {
            throw new AssertionError("nothing interrupts a client", e);
          }
        });
    return done;
  }
}
