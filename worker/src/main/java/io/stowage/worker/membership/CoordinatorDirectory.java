package io.stowage.worker.membership;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.NodeAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The coordinators that a worker knows: those it was given, and those they have told it of. When
 * none of them answers, it asks the catalog, since they may have come back at other addresses.
 */
public final class CoordinatorDirectory {
  private final List<NodeAddress> seeds;
  private final Function<NodeAddress, CoordinatorApi> dial;
  private final Supplier<List<NodeAddress>> catalog;
  private final AtomicBoolean askingCatalog = new AtomicBoolean();
  private final Set<Long> reached = ConcurrentHashMap.newKeySet();
  private final Set<NodeAddress> unresponsive = ConcurrentHashMap.newKeySet();
  private final AtomicInteger turn;
  private volatile List<NodeAddress> known;

  /**
   * Workers are given different values of {@code firstTurn}, which spreads their requests over the
   * coordinators.
   */
  public CoordinatorDirectory(
      List<NodeAddress> seeds,
      Supplier<List<NodeAddress>> catalog,
      Function<NodeAddress, CoordinatorApi> dial,
      int firstTurn) {
    if (seeds.isEmpty()) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a worker needs the address of at least one coordinator");
    }
    this.seeds = List.copyOf(seeds);
    this.known = this.seeds;
    this.catalog = catalog;
    this.dial = dial;
    this.turn = new AtomicInteger(firstTurn);
  }

  /** Asks the next coordinator, passing over those that did not answer last time. */
  <R> R ask(Function<CoordinatorApi, R> question) {
    List<NodeAddress> answering =
        known.stream().filter(each -> !unresponsive.contains(each)).toList();
    List<NodeAddress> choice = answering.isEmpty() ? known : answering;
    return ask(choice.get(Math.floorMod(turn.getAndIncrement(), choice.size())), question);
  }

  private <R> R ask(NodeAddress address, Function<CoordinatorApi, R> question) {
    try {
      R answer = question.apply(dial.apply(address));
      unresponsive.remove(address);
      return answer;
    } catch (StowageException e) {
      unresponsive.add(address);
      if (unresponsive.containsAll(known)) {
        askCatalog();
      }
      throw e;
    }
  }

  /**
   * Asks the catalog for the coordinators' addresses. Only one thread does so at a time, because
   * heartbeats keep failing while the catalog is slow.
   */
  private void askCatalog() {
    if (askingCatalog.compareAndSet(false, true)) {
      try {
        List<NodeAddress> listed = catalog.get();
        if (!listed.isEmpty()) {
          learn(listed);
        }
      } finally {
        askingCatalog.set(false);
      }
    }
  }

  private void learn(List<NodeAddress> listed) {
    known = Stream.concat(seeds.stream(), listed.stream()).distinct().toList();
  }

  /** Whether some coordinator has answered the last call to it. */
  public boolean anyAnswers() {
    return !unresponsive.containsAll(known);
  }

  /**
   * Sends every coordinator a heartbeat, waits for them all, and returns whether any answered. It
   * does not ask the catalog for others, which could hold up the stop of a whole cluster.
   */
  public boolean announce(WorkerIncarnation member, WorkerLoad load, Executor threads) {
    List<CompletableFuture<Boolean>> answers =
        known.stream()
            .map(
                address ->
                    CompletableFuture.supplyAsync(
                            () -> dial.apply(address).heartbeat(member, List.of(), load), threads)
                        .handle((_, failure) -> failure == null))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList().contains(true);
  }

  /** Sends every coordinator a heartbeat, each on its own, so that none delays another's. */
  public void sendHeartbeats(
      WorkerIncarnation member,
      WorkerLoad load,
      Executor threads,
      Consumer<CoordinatorApi.MembershipStatus> onAnswer) {
    List<Long> vouched = List.copyOf(reached);
    vouched.forEach(reached::remove);
    for (NodeAddress address : known) {
      var _ =
          CompletableFuture.supplyAsync(
                  () -> ask(address, link -> link.heartbeat(member, vouched, load)), threads)
              .thenAccept(
                  status -> {
                    reached.add(status.coordinator());
                    learn(status.coordinators());
                    onAnswer.accept(status);
                  });
    }
  }
}
