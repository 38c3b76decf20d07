package io.stowage.worker.membership;

import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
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
public final class WorkerMembershipStateMachine {
  /** About 3 MB. Most inventories fit one page, which the catalog checks faster than several. */
  static final int FILES_PER_PAGE = 250_000;

  private final WorkerFileInventory inventory;
  private final JoinedCatalogIdentityFile joined;
  private final WitnessedNumbers witnessed;
  private final CoordinatorDirectory coordinators;
  private final Supplier<WorkerRegistration> registrations;
  private int lostDisksAtRegistration;
  private volatile Phase phase;
  private volatile long deadIncarnation = -1;
  private volatile CompletableFuture<Void> admitted = new CompletableFuture<>();

  private sealed interface Phase {}

  private record Registering(WorkerRegistration registration) implements Phase {}

  private record Listing(WorkerIncarnation member) implements Phase {}

  /** The first {@code reported} of the sorted files are known to the catalog. */
  private record Reporting(WorkerIncarnation member, List<FileId> files, int reported)
      implements Phase {}

  private record Serving(WorkerIncarnation member, FileGarbageCollector collector)
      implements Phase {}

  /** Each of the {@code registrations} must have a new token. */
  public WorkerMembershipStateMachine(
      WorkerFileInventory inventory,
      JoinedCatalogIdentityFile joined,
      WitnessedNumbers witnessed,
      CoordinatorDirectory coordinators,
      Supplier<WorkerRegistration> registrations) {
    this.inventory = inventory;
    this.joined = joined;
    this.witnessed = witnessed;
    this.coordinators = coordinators;
    this.registrations = registrations;
    this.phase = new Registering(registrations.get());
  }

  /** The incarnation to send heartbeats for, if there is one. */
  public Optional<WorkerIncarnation> member() {
    return switch (phase) {
      case Registering _ -> Optional.empty();
      case Listing(WorkerIncarnation member) -> Optional.of(member);
      case Reporting reporting -> Optional.of(reporting.member());
      case Serving serving -> Optional.of(serving.member());
    };
  }

  /** Done when the present incarnation may serve. */
  public CompletableFuture<Void> admitted() {
    return admitted;
  }

  /** Takes note that an incarnation has been declared dead. Safe from any thread. */
  public void declaredDead(WorkerIncarnation member) {
    if (member().equals(Optional.of(member))) {
      deadIncarnation = member.incarnation();
    }
  }

  /** Does what is due, and returns how long to pause. After a failure, call it again. */
  public Duration step() {
    switch (phase) {
      case Registering(WorkerRegistration registration) -> {
        WorkerIncarnation member = coordinators.ask(link -> link.register(registration));
        joined.remember(member.origin());
        witnessed.verified(registration.witnessed(), member.incarnation());
        lostDisksAtRegistration = registration.lostDisks();
        phase = new Listing(member);
      }
      case Listing(WorkerIncarnation member) -> {
        phase = new Reporting(member, inventory.list().stream().sorted().toList(), 0);
      }
      case Reporting(WorkerIncarnation member, List<FileId> files, int reported) ->
          report(member, files, reported);
      case Serving(WorkerIncarnation member, FileGarbageCollector collector) -> {
        // Only the inventory of a new incarnation tells the catalog which files are gone.
        if (member.incarnation() != deadIncarnation
            && inventory.lostDisks() == lostDisksAtRegistration) {
          return collector.step();
        }
        admitted = new CompletableFuture<>();
        phase = new Registering(registrations.get());
      }
    }
    return Duration.ZERO;
  }

  private void report(WorkerIncarnation member, List<FileId> files, int start) {
    int end = Math.min(start + FILES_PER_PAGE, files.size());
    var range =
        new FileIdRange(
            start == 0 ? Optional.empty() : Optional.of(files.get(start)),
            end == files.size() ? Optional.empty() : Optional.of(files.get(end)));
    if (!coordinators
        .ask(link -> link.reportInventory(member, range, files.subList(start, end)))
        .current()) {
      phase = new Registering(registrations.get());
    } else if (end < files.size()) {
      phase = new Reporting(member, files, end);
    } else {
      phase =
          new Serving(member, new FileGarbageCollector(inventory, witnessed, coordinators, member));
      admitted.complete(null);
    }
  }
}
