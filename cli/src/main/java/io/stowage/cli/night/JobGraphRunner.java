package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Futures;
import io.stowage.cli.client.SqlErrorClassifier;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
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
 * @param takesNotes whether a later run may need to know what the jobs have read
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
    FAILED,
    /** It was done, but its inputs have changed since, and it cannot run again. */
    STALE,
    /** The cluster did not say whether it was published. It may be yet. */
    UNKNOWN,
    /** Not sent, because a job that it needs is not done. */
    SKIPPED
  }

  private record Result(JobEndState ending, String detail) {}

  private static final Result SKIPPED =
      new Result(JobEndState.SKIPPED, "a job that must come before it is not done");

  private record EndedJob(int position, Result result) {}

  public List<JobEndState> run(NightPlan plan) {
    List<NightPlan.PlannedNightJob> jobs = plan.jobs();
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
                  .allMatch(need -> endings[need] == JobEndState.DONE);
          var _ =
              running.submit(() -> new EndedJob(job, mayRun ? resultOf(jobs.get(job)) : SKIPPED));
        }
        EndedJob next = nextOf(running);
        endings[next.position()] = next.result().ending();
        progress.accept(
            "[%d/%d] %s %s: %s"
                .formatted(
                    ++ended,
                    jobs.size(),
                    next.result().ending().name().toLowerCase(Locale.ROOT),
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

  /** A job that is done is sent all the same while its key lasts, which checks its settings. */
  private Result resultOf(NightPlan.PlannedNightJob planned) {
    ScriptJob job = planned.step().job();
    Optional<NightHistory.EarlierJob> expired =
        planned.earlier().filter(it -> it.keyMayHaveExpired() && job.key().isEmpty());
    if (planned.action() == NightPlan.JobAction.STALE) {
      return new Result(JobEndState.STALE, planned.reason());
    }
    if (!planned.runs() && job.key().isEmpty() && (job.leavesKeyFree() || expired.isPresent())) {
      return new Result(JobEndState.DONE, "in an earlier run");
    }
    if (expired.filter(NightHistory.EarlierJob::isInDoubt).isPresent()) {
      return new Result(
          JobEndState.UNKNOWN, "the output of job %d may exist".formatted(expired.get().id()));
    }
    boolean isRerun = job.key().isEmpty() && NightHistory.isKeyOfRerun(planned.key());
    return submit(isRerun ? job.replacing() : job, planned);
  }

  private Result submit(ScriptJob job, NightPlan.PlannedNightJob planned) {
    String key = planned.key();
    long start = System.nanoTime();
    try {
      if (takesNotes && planned.runs() && job.key().isEmpty()) {
        submitter.noteInputs(job, key, planned.definitions());
      }
      long rows = submitter.submit(job, key);
      if (job.leavesKeyFree() && job.key().isEmpty()) {
        submitter.note(key, "a transaction of this night has only read");
      }
      return new Result(
          JobEndState.DONE,
          String.format(Locale.ROOT, "%,d rows, %.2f s", rows, (System.nanoTime() - start) / 1e9));
    } catch (SQLException e) {
      if (SqlErrorClassifier.leavesOutcomeUnknown(e)) {
        return new Result(JobEndState.UNKNOWN, SqlErrorClassifier.describe(e));
      }
      return new Result(JobEndState.FAILED, SqlErrorClassifier.describe(e));
    } catch (IOException e) {
      return new Result(JobEndState.FAILED, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return new Result(JobEndState.UNKNOWN, "interrupted");
    }
  }
}
