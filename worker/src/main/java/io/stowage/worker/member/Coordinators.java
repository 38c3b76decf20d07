package io.stowage.worker.member;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.Address;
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
public final class Coordinators {
  private final List<Address> seeds;
  private final Function<Address, CoordinatorLink> dial;
  private final Supplier<List<Address>> catalog;
  private final AtomicBoolean askingCatalog = new AtomicBoolean();
  private final Set<Long> reached = ConcurrentHashMap.newKeySet();
  private final Set<Address> unanswering = ConcurrentHashMap.newKeySet();
  private final AtomicInteger turn;
  private volatile List<Address> known;

  /**
   * Workers are given different values of {@code firstTurn}, which spreads their requests over the
   * coordinators.
   */
  public Coordinators(
      List<Address> seeds,
      Supplier<List<Address>> catalog,
      Function<Address, CoordinatorLink> dial,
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
  <R> R ask(Function<CoordinatorLink, R> question) {
    List<Address> answering = known.stream().filter(each -> !unanswering.contains(each)).toList();
    List<Address> choice = answering.isEmpty() ? known : answering;
    return ask(choice.get(Math.floorMod(turn.getAndIncrement(), choice.size())), question);
  }

  private <R> R ask(Address address, Function<CoordinatorLink, R> question) {
    try {
      R answer = question.apply(dial.apply(address));
      unanswering.remove(address);
      return answer;
    } catch (StowageException e) {
      unanswering.add(address);
      if (unanswering.containsAll(known)) {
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
        List<Address> listed = catalog.get();
        if (!listed.isEmpty()) {
          learn(listed);
        }
      } finally {
        askingCatalog.set(false);
      }
    }
  }

  private void learn(List<Address> listed) {
    known = Stream.concat(seeds.stream(), listed.stream()).distinct().toList();
  }

  /** Sends every coordinator a heartbeat, each on its own, so that none delays another's. */
  public void beat(
      Member member,
      WorkerLoad load,
      Executor threads,
      Consumer<CoordinatorLink.Standing> onAnswer) {
    List<Long> vouched = List.copyOf(reached);
    vouched.forEach(reached::remove);
    for (Address address : known) {
      var _ =
          CompletableFuture.supplyAsync(
                  () -> ask(address, link -> link.heartbeat(member, vouched, load)), threads)
              .thenAccept(
                  standing -> {
                    reached.add(standing.coordinator());
                    learn(standing.coordinators());
                    onAnswer.accept(standing);
                  });
    }
  }
}
