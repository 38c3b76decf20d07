package io.stowage.cli.maintenance;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.reply.SoleCopySearch;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Tells whether every file stays readable if some workers stop.
 *
 * @param answers calls a worker. The catalog learns only seconds later that one has stopped.
 */
public record CopiesElsewhere(
    Catalog catalog, List<WorkerId> stopping, Predicate<RegisteredWorker> answers) {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A worker that takes longer to answer counts as stopped, until it is asked again. */
  private static final long ANSWER_SECONDS = 3;

  /** How long to wait for one file. The wait starts again with each. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(10);

  /**
   * Returns once each of their files is on another worker that runs, and says if it had to wait.
   */
  public boolean await(Runnable onWaiting) {
    Optional<FileId> awaited = findSoleCopy();
    if (awaited.isEmpty()) {
      return false;
    }
    if (stopping.containsAll(catalog.topology().workers().keySet())) {
      throw refusal("the cluster has no other workers, so its tables would be unreadable");
    }
    onWaiting.run();
    for (long polls = 0; awaited.isPresent(); polls++) {
      if (polls == PROGRESS_TIMEOUT.dividedBy(POLL_INTERVAL)) {
        throw refusal(
            "no other worker has got file %s in %d minutes; see system.nodes and system.repairs"
                .formatted(awaited.get(), PROGRESS_TIMEOUT.toMinutes()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Optional<FileId> next = findSoleCopy();
      polls = next.equals(awaited) ? polls : 0;
      awaited = next;
    }
    return true;
  }

  private Optional<FileId> findSoleCopy() {
    List<WorkerId> running = runningOthers();
    var search = new SoleCopySearch(Optional.empty(), OptionalLong.of(Long.MIN_VALUE));
    while (search.nextAttempt().isPresent()) {
      search =
          catalog.call(
              new CatalogQuery.FindSoleCopy(stopping, running, search.nextAttempt().getAsLong()));
    }
    return search.found();
  }

  private List<WorkerId> runningOthers() {
    List<CompletableFuture<Optional<WorkerId>>> calls =
        catalog.topology().workers().values().stream()
            .filter(worker -> worker.serves() && !stopping.contains(worker.id()))
            .map(
                worker ->
                    CompletableFuture.supplyAsync(
                            () -> Optional.of(worker).filter(answers).map(RegisteredWorker::id),
                            Thread::startVirtualThread)
                        .completeOnTimeout(Optional.empty(), ANSWER_SECONDS, TimeUnit.SECONDS))
            .toList();
    return calls.stream().flatMap(call -> call.join().stream()).toList();
  }

  private static StowageException refusal(String reason) {
    return new StowageException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cordoned, but not safe to stop: " + reason);
  }
}
