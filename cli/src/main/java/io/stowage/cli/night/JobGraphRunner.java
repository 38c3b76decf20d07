package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Futures;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs a graph of jobs, each as soon as the jobs that it depends on have ended. Of those that are
 * ready, the one with the longest chain behind it goes first.
 *
 * @param takesNotes whether the console is to show the run
 * @param progress receives one line for each job that ends
 */
public record JobGraphRunner(
    RetryingJobSubmitter submitter,
    int concurrency,
    boolean takesNotes,
    Consumer<String> progress) {
  /** How a job ended. */
  public enum JobEndState {
    DONE,
    /** It was done by an earlier run, and has not been sent. */
    DONE_EARLIER,
    FAILED,
    /** It should run, but that cannot be shown to be safe. */
    STALE,
    /** The cluster did not say whether it was published. It may be yet. */
    UNKNOWN,
    /** Not sent, because a job that it needs is not done. */
    SKIPPED;

    public boolean isDone() {
      return this == DONE || this == DONE_EARLIER;
    }

    String word() {
      return (isDone() ? DONE : this).name().toLowerCase(Locale.ROOT);
    }
  }

  record Result(JobEndState ending, String detail) {}

  private static final Result SKIPPED =
      new Result(JobEndState.SKIPPED, "a job that must come before it is not done");

  private record EndedJob(int position, Result result) {}

  public List<JobEndState> run(NightPlan plan) {
    List<NightPlan.PlannedNightJob> jobs = plan.jobs();
    var notes = new NightGraphNotes(plan, submitter);
    if (takesNotes) {
      notes.leaveGraph(concurrency);
    }
    var sender = new NightJobSender(plan, submitter, notes, new OwnStates(plan));
    long[] chains = plan.chainMillis();
    Queue<Integer> ready =
        new PriorityQueue<>(
            Comparator.<Integer>comparingLong(job -> -chains[job]).thenComparing(job -> job));
    ListMultimap<Integer, Integer> waiters = ArrayListMultimap.create();
    int[] awaited = new int[jobs.size()];
    for (int job = 0; job < jobs.size(); job++) {
      for (int other : jobs.get(job).step().awaited()) {
        waiters.put(other, job);
        awaited[job]++;
      }
      if (awaited[job] == 0) {
        ready.add(job);
      }
    }
    JobEndState[] endings = new JobEndState[jobs.size()];
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<EndedJob> running = new ExecutorCompletionService<>(threads);
      for (int started = 0, ended = 0; ended < jobs.size(); ) {
        for (; started - ended < concurrency && !ready.isEmpty(); started++) {
          int job = ready.remove();
          boolean mayRun =
              jobs.get(job).step().prerequisites().stream()
                  .allMatch(
                      need ->
                          endings[need].isDone()
                              || (endings[need] == JobEndState.STALE
                                  && jobs.get(need).isPassedOver()));
          var _ = running.submit(() -> new EndedJob(job, mayRun ? sender.send(job) : SKIPPED));
        }
        EndedJob next = nextOf(running);
        endings[next.position()] = next.result().ending();
        progress.accept(
            "[%d/%d] %s %s: %s"
                .formatted(
                    ++ended,
                    jobs.size(),
                    next.result().ending().word(),
                    jobs.get(next.position()).step().job().title(),
                    next.result().detail()));
        for (int waiter : waiters.get(next.position())) {
          if (--awaited[waiter] == 0) {
            ready.add(waiter);
          }
        }
      }
    }
    return List.of(endings);
  }

  private static EndedJob nextOf(CompletionService<EndedJob> running) {
    try {
      return Futures.getUnchecked(running.take());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StowageException(SqlState.QUERY_CANCELED, "the night was interrupted", e);
    }
  }
}
