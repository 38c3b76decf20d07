package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/**
 * Runs the batches of a plan, each as soon as those that it depends on have ended. Of those that
 * are ready, the one with the longest chain behind it goes first.
 */
public final class JobGraphRunner {
  /** How a job ended. */
  public enum JobEndState {
    DONE,
    /** It was done by an earlier run, and has not been sent. */
    DONE_EARLIER,
    FAILED,
    /** It should run, and one of the causes of {@link Staleness} is in the way. */
    STALE,
    /** The cluster did not say whether it was published. It may be yet. */
    UNKNOWN,
    /** Not published, because a job that it needs is not done. */
    SKIPPED,
    /** Its branch, or one that it needs, has to be planned anew. */
    OVERTAKEN;

    public boolean isDone() {
      return this == DONE || this == DONE_EARLIER;
    }

    String word() {
      return (isDone() ? DONE : this).name().toLowerCase(Locale.ROOT);
    }
  }

  record Result(JobEndState ending, String detail) {}

  static final Result KEPT = new Result(JobEndState.DONE_EARLIER, "in an earlier run");
  static final Result SKIPPED =
      new Result(JobEndState.SKIPPED, "a job that must come before it is not done");

  private record EndedBatch(int position, Map<NightMember, Result> results) {}

  private JobGraphRunner() {}

  /** {@code ended} is told of every step, by the caller's thread. */
  static void run(
      NightPlan plan, BatchSender sender, int concurrency, BiConsumer<NightMember, Result> ended) {
    List<NightPlan.Batch> batches = plan.batches();
    long[] chains = plan.chainMillis();
    Queue<Integer> ready =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(batch -> -chains[batch])
                .thenComparing(batch -> batch));
    ListMultimap<Integer, Integer> waiters = ArrayListMultimap.create();
    int[] awaited = new int[batches.size()];
    for (int batch = 0; batch < batches.size(); batch++) {
      for (int other : batches.get(batch).awaited()) {
        waiters.put(other, batch);
        awaited[batch]++;
      }
      if (awaited[batch] == 0) {
        ready.add(batch);
      }
    }
    Map<Integer, Result> failures = new HashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<EndedBatch> running = new ExecutorCompletionService<>(threads);
      for (int started = 0, finished = 0; finished < batches.size(); finished++) {
        for (; started - finished < concurrency && !ready.isEmpty(); started++) {
          int position = ready.remove();
          NightPlan.Batch batch = batches.get(position);
          Optional<Result> missing =
              batch.prerequisites().stream()
                  .map(failures::get)
                  .filter(Objects::nonNull)
                  .map(it -> it.ending == JobEndState.OVERTAKEN ? it : SKIPPED)
                  .min(Comparator.comparing(Result::ending));
          var _ =
              running.submit(
                  () ->
                      new EndedBatch(
                          position,
                          missing
                              .<Map<NightMember, Result>>map(
                                  result ->
                                      Maps.toMap(
                                          batch.members(),
                                          step -> plan.refusalOf(step).orElse(result)))
                              .orElseGet(() -> sender.send(batch))));
        }
        EndedBatch next = nextOf(running);
        next.results.forEach(ended);
        next.results.values().stream()
            .filter(it -> !it.ending.isDone())
            .findFirst()
            .ifPresent(it -> failures.put(next.position, it));
        for (int waiter : waiters.get(next.position)) {
          if (--awaited[waiter] == 0) {
            ready.add(waiter);
          }
        }
      }
    }
  }

  private static EndedBatch nextOf(CompletionService<EndedBatch> running) {
    try {
      return Futures.getUnchecked(running.take());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the night was interrupted", e);
    }
  }
}
