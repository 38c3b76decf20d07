package io.stowage.cli.maintenance;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerCordonApi;
import io.stowage.protocol.rpc.FailureUnwrapper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Cordons some workers together, and waits until no job needs them. */
public record WorkerCordons(Map<WorkerId, WorkerCordonApi> workers) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** Tells all the workers, even if some do not answer, and then fails for one of those. */
  public void set(boolean cordoned) {
    try {
      CompletableFuture.allOf(
              workers.values().stream()
                  .map(
                      worker ->
                          CompletableFuture.runAsync(
                              () -> worker.setCordoned(cordoned), Thread::startVirtualThread))
                  .toArray(CompletableFuture[]::new))
          .join();
    } catch (CompletionException e) {
      throw FailureUnwrapper.unwrap(e);
    }
  }

  /**
   * Returns once none is needed. All are asked each time, since one can give work to another.
   *
   * @param onWaiting is told which are still needed, whenever that changes
   */
  public void await(Consumer<List<WorkerId>> onWaiting) {
    List<WorkerId> told = List.of();
    for (List<WorkerId> left = needed(); !left.isEmpty(); left = needed()) {
      if (!left.equals(told)) {
        onWaiting.accept(left);
        told = left;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private List<WorkerId> needed() {
    return workers.entrySet().stream()
        .filter(entry -> isNeeded(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isNeeded(WorkerId id, WorkerCordonApi worker) {
    return switch (worker.progress()) {
      case NEEDED -> true;
      case MAY_STOP -> false;
      case NOT_CORDONED ->
          throw new StowageException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "%s has been restarted or uncordoned meanwhile, and takes tasks again".formatted(id));
    };
  }
}
