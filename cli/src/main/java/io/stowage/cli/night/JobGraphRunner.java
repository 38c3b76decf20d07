package io.stowage.cli.night;

import io.stowage.cli.client.SqlErrorClassifier;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs a graph of jobs, each as soon as the jobs that it depends on have ended.
 *
 * @param history gives the job keys, under which nothing is repeated
 * @param progress receives one line for each job that ends
 */
public record JobGraphRunner(
    NightHistory history,
    RetryingJobSubmitter submitter,
    int concurrency,
    Consumer<String> progress) {
  /** How a job ended. */
  public enum JobEndState {
    DONE,
    FAILED,
    /** The cluster did not say whether it was published. It may be yet. */
    UNKNOWN,
    /** Not sent, because a job that it needs is not done. */
    SKIPPED
  }

  private record Result(JobEndState ending, String detail) {}

  public List<JobEndState> run(List<JobDependencyGraph.JobWithDependencies> steps) {
    List<CompletableFuture<JobEndState>> endStates = new ArrayList<>();
    AtomicInteger ended = new AtomicInteger();
    try (ExecutorService threads =
        Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory())) {
      for (JobDependencyGraph.JobWithDependencies step : steps) {
        List<CompletableFuture<JobEndState>> needed =
            step.prerequisites().stream().map(endStates::get).toList();
        CompletableFuture<?>[] awaited =
            Stream.of(step.needs(), step.follows(), step.turn())
                .flatMap(Set::stream)
                .map(endStates::get)
                .toArray(CompletableFuture<?>[]::new);
        endStates.add(
            CompletableFuture.allOf(awaited)
                .thenApplyAsync(
                    _ ->
                        needed.stream().allMatch(need -> need.join() == JobEndState.DONE)
                            ? submit(step.job())
                            : new Result(
                                JobEndState.SKIPPED, "a job that must come before it is not done"),
                    threads)
                .thenApply(
                    result -> {
                      progress.accept(
                          "[%d/%d] %s %s: %s"
                              .formatted(
                                  ended.incrementAndGet(),
                                  steps.size(),
                                  result.ending().name().toLowerCase(Locale.ROOT),
                                  step.job().title(),
                                  result.detail()));
                      return result.ending();
                    }));
      }
      return endStates.stream().map(CompletableFuture::join).toList();
    }
  }

  private Result submit(ScriptJob job) {
    if (job.leavesKeyFree() && history.isDone(job)) {
      return new Result(JobEndState.DONE, "in an earlier run");
    }
    long start = System.nanoTime();
    try {
      long rows = submitter.submit(job, history.keyOf(job));
      if (job.leavesKeyFree() && job.key().isEmpty()) {
        submitter.note(history.keyOf(job), "a transaction of this night has only read");
      }
      return new Result(
          JobEndState.DONE,
          String.format(Locale.ROOT, "%,d rows, %.2f s", rows, (System.nanoTime() - start) / 1e9));
    } catch (SQLException e) {
      if (SqlErrorClassifier.leavesOutcomeUnknown(e)) {
        return new Result(JobEndState.UNKNOWN, SqlErrorClassifier.describe(e));
      }
      history
          .noteOfFailure(job)
          .ifPresent(key -> submitter.note(key, "a job of this night has failed"));
      return new Result(JobEndState.FAILED, SqlErrorClassifier.describe(e));
    } catch (IOException e) {
      return new Result(JobEndState.FAILED, e.toString());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return new Result(JobEndState.UNKNOWN, "interrupted");
    }
  }
}
