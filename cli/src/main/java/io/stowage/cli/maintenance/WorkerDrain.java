package io.stowage.cli.maintenance;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Drains a worker: marks it in the catalog, and waits while repair moves its files to other
 * workers. Jobs go on meanwhile.
 */
public record WorkerDrain(Catalog catalog, WorkerId worker) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** How long to wait for the next file to be moved. The wait starts again with each file. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(10);

  /** A worker deletes a replica within seconds, unless a job or a cursor may still read it. */
  private static final int POLLS_FOR_DELETION = 40;

  public void begin() {
    ClusterTopology topology = catalog.topology();
    topology.requireEnoughMachinesWithout(worker);
    // The catalog checks again, since another drain may come in between.

    catalog.call(new MembershipCatalogCommand.Drain(worker, true, true));
  }

  public void undo() {
    catalog.call(new MembershipCatalogCommand.Drain(worker, false));
  }

  /**
   * Returns once the catalog relies on none of the worker's files, and no job can still publish
   * any. A job uses a draining worker only if it began before the drain, or while that worker had
   * files. So those that run when it is empty must end, and must leave it empty.
   *
   * @param onProgress is told what is being waited for, whenever that changes
   */
  public void await(Consumer<String> onProgress) {
    do {
      awaitEmpty(onProgress);
    } while (!staysEmptyUntilWritersEnd(onProgress));
  }

  /**
   * Follows {@link #await}. It waits a while for the worker to delete the replicas that it has
   * given up, and records it if none can be left on its disks.
   */
  public boolean tryConfirmEmptied() {
    for (int polls = 0; hasUndeletedReplicas(); polls++) {
      if (polls == POLLS_FOR_DELETION || !catalog.topology().serves(worker)) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    boolean isEmpty =
        catalog
            .topology()
            .worker(worker)
            .filter(it -> it.serves() && it.leaving() && it.spec().lostDisks() == 0)
            .isPresent();
    if (isEmpty) {
      catalog.call(new MembershipCatalogCommand.Drain(worker, true, true, true));
    }
    return isEmpty;
  }

  private boolean hasUndeletedReplicas() {
    return catalog.call(new CatalogQuery.CountRevokedByWorker()).containsKey(worker);
  }

  private boolean staysEmptyUntilWritersEnd(Consumer<String> onProgress) {
    var running =
        new CatalogQuery.ListJobs(
            JobFilter.inStates(JobState.RUNNING), false, false, CatalogQuery.MAX_PAGE);
    Map<Long, Long> jobsByAttempt = new TreeMap<>();
    catalog
        .jobs(running)
        .forEach(
            job ->
                job.liveAttempt()
                    .filter(attempt -> attempt.target().isPresent())
                    .ifPresent(attempt -> jobsByAttempt.put(attempt.number(), job.id())));
    for (var writer : jobsByAttempt.entrySet()) {
      for (int polls = 0; !hasEnded(writer.getKey()); polls++) {
        if (filesLeft() > 0) {
          return false;
        }
        if (polls == 0) {
          onProgress.accept(
              "waiting for job %d, which may be writing to it".formatted(writer.getValue()));
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
    return filesLeft() == 0;
  }

  private boolean hasEnded(long attempt) {
    return catalog.call(new CatalogQuery.ListLiveAttempts()).hasEnded(attempt);
  }

  private void awaitEmpty(Consumer<String> onProgress) {

    long fewest = Long.MAX_VALUE;
    Instant deadline = Instant.MAX;
    for (long left = filesLeft(); left > 0; left = filesLeft()) {
      if (!catalog.topology().serves(worker)) {
        throw stalled("is down, and repair rebuilds its files from their other copies");
      }
      if (left < fewest) {
        fewest = left;
        deadline = Instant.now().plus(PROGRESS_TIMEOUT);
        onProgress.accept("%,d files to go".formatted(left));
      } else if (Instant.now().isAfter(deadline)) {
        throw stalled(
            "has kept %d files for %d minutes".formatted(left, PROGRESS_TIMEOUT.toMinutes()));
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private long filesLeft() {
    return catalog.call(new CatalogQuery.CountReplicasByWorker()).getOrDefault(worker, 0L);
  }

  private StowageException stalled(String how) {
    return new StowageException(
        SqlState.IO_ERROR,
        "%s %s; it stays marked as draining, and min_copies in system.tables shows what is safe"
            .formatted(worker, how));
  }
}
