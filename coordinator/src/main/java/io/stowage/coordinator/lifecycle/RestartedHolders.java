package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms an attempt's replicas on the workers that have registered since it began. Such a worker
 * may have come back with an old disk, so a replica counts only once its present incarnation has
 * read and synced it. The catalog checks that this is still the incarnation at the commit.
 */
final class RestartedHolders {
  /** A worker that confirms nothing for so long is left out. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final Duration WATCH = Duration.ofMillis(250);

  private final long attempt;
  private final AttemptExecution execution;
  private final StatementCancellation cancellation;
  private final Map<Replica, CompletableFuture<Boolean>> checks = new HashMap<>();

  private record Replica(FileId file, WorkerId holder, long incarnation) {}

  /**
   * @param files without the holders that had to confirm their replicas, and did not
   * @param incarnations of the holders that had to
   */
  record Confirmed(List<DataFile> files, Map<WorkerId, Long> incarnations) {}

  RestartedHolders(long attempt, AttemptExecution execution, StatementCancellation cancellation) {
    this.attempt = attempt;
    this.execution = execution;
    this.cancellation = cancellation;
  }

  Confirmed confirm(List<DataFile> files, ClusterTopology topology) {
    Map<WorkerId, Long> incarnations = new TreeMap<>();
    Map<WorkerId, List<CompletableFuture<Boolean>>> awaited = new TreeMap<>();
    for (DataFile file : files) {
      for (WorkerId holder : file.holders()) {
        if (topology.serves(holder) && !topology.servesSince(holder, attempt)) {
          long incarnation =
              topology.worker(holder).map(RegisteredWorker::incarnation).orElseThrow();
          incarnations.put(holder, incarnation);
          awaited
              .computeIfAbsent(holder, _ -> new ArrayList<>())
              .add(check(file, holder, incarnation));
        }
      }
    }
    awaited.forEach(this::awaitAll);
    return new Confirmed(
        files.stream().map(file -> withConfirmedHolders(file, incarnations)).toList(),
        incarnations);
  }

  /** A check that has failed is made again, since the file may have been copied there since. */
  private CompletableFuture<Boolean> check(DataFile file, WorkerId holder, long incarnation) {
    return checks.compute(
        new Replica(file.id(), holder, incarnation),
        (_, earlier) ->
            earlier != null && earlier.getNow(true) ? earlier : execution.verify(file, holder));
  }

  private void awaitAll(WorkerId holder, List<CompletableFuture<Boolean>> answers) {
    for (CompletableFuture<Boolean> answer : answers) {
      for (long waits = PATIENCE.dividedBy(WATCH); !answer.isDone(); waits--) {
        if (waits == 0 || execution.clusterLoad().isSilent(holder)) {
          return;
        }
        var _ = cancellation.await(answer, false, WATCH);
      }
    }
  }

  private DataFile withConfirmedHolders(DataFile file, Map<WorkerId, Long> incarnations) {
    return file.heldBy(
        file.holders().stream()
            .filter(
                holder ->
                    !incarnations.containsKey(holder)
                        || isConfirmed(
                            new Replica(file.id(), holder, incarnations.getOrDefault(holder, 0L))))
            .toList());
  }

  private boolean isConfirmed(Replica replica) {
    CompletableFuture<Boolean> check = checks.get(replica);
    return check != null && check.getNow(false);
  }
}
