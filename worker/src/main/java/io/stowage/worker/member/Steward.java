package io.stowage.worker.member;

import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.origin.OriginFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The state machine of a worker's membership: it registers a new incarnation, reports its file
 * inventory, and then collects garbage until the incarnation is declared dead. All of these are
 * steps of one thread, so that no garbage verdict is acted on after a newer inventory has been
 * taken.
 */
public final class Steward {
  private final Shelf shelf;
  private final OriginFile joined;
  private final Coordinators coordinators;
  private final Supplier<Registration> registrations;
  private volatile Phase phase;
  private volatile long oustedIncarnation = -1;
  private volatile CompletableFuture<Void> admitted = new CompletableFuture<>();

  private sealed interface Phase {}

  private record Registering(Registration registration) implements Phase {}

  private record Reporting(Member member) implements Phase {}

  private record Serving(Member member, GarbageCollector collector) implements Phase {}

  /** Each of the {@code registrations} must have a new token. */
  public Steward(
      Shelf shelf,
      OriginFile joined,
      Coordinators coordinators,
      Supplier<Registration> registrations) {
    this.shelf = shelf;
    this.joined = joined;
    this.coordinators = coordinators;
    this.registrations = registrations;
    this.phase = new Registering(registrations.get());
  }

  /** The incarnation to send heartbeats for, if there is one. */
  public Optional<Member> member() {
    return switch (phase) {
      case Registering _ -> Optional.empty();
      case Reporting(Member member) -> Optional.of(member);
      case Serving serving -> Optional.of(serving.member());
    };
  }

  /** Done when the present incarnation may serve. */
  public CompletableFuture<Void> admitted() {
    return admitted;
  }

  /** Takes note that an incarnation has been declared dead. Safe from any thread. */
  public void oust(Member member) {
    if (member().equals(Optional.of(member))) {
      oustedIncarnation = member.incarnation();
    }
  }

  /** Does what is due, and returns how long to pause. After a failure, call it again. */
  public Duration step() {
    switch (phase) {
      case Registering(Registration registration) -> {
        Member member = coordinators.ask(link -> link.register(registration));
        joined.remember(member.origin());
        phase = new Reporting(member);
      }
      case Reporting(Member member) -> report(member);
      case Serving(Member member, GarbageCollector collector) -> {
        if (member.incarnation() != oustedIncarnation) {
          return collector.step();
        }
        admitted = new CompletableFuture<>();
        phase = new Registering(registrations.get());
      }
    }
    return Duration.ZERO;
  }

  private void report(Member member) {
    List<FileId> files = shelf.list();
    if (coordinators.ask(link -> link.reportInventory(member, files)).current()) {
      phase = new Serving(member, new GarbageCollector(shelf, coordinators, member));
      admitted.complete(null);
    } else {
      phase = new Registering(registrations.get());
    }
  }
}
