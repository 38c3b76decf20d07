package io.stowage.bench.runner;

import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs in list order, a fixed number at a time. It skips a job until the jobs that it reads
 * have finished.
 */
public final class DependencyOrderedJobRunner {
  public interface JobAction {
    void run(WorkloadJob job) throws SQLException, IOException;
  }

  /** When one job ran, in milliseconds from the start of the first, and why it failed if it did. */
  public record JobRun(WorkloadJob job, double startMs, double endMs, @Nullable String failure) {}

  private final long startNanos = System.nanoTime();
  private final Map<String, JobRun> finished = new HashMap<>();
  private final JobAction action;

  private DependencyOrderedJobRunner(JobAction action) {
    this.action = action;
  }

  /**
   * Runs the jobs, and returns their runs in the order given. A job whose input failed fails
   * without being run.
   */
  public static List<JobRun> run(List<WorkloadJob> jobs, int concurrency, JobAction action)
      throws InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(concurrency)) {
      Map<String, JobRun> runs =
          new DependencyOrderedJobRunner(action)
              .run(jobs, concurrency, new ExecutorCompletionService<>(threads));
      return jobs.stream().map(job -> runs.get(job.name())).toList();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the benchmark itself failed", e);
    }
  }

  private Map<String, JobRun> run(
      List<WorkloadJob> jobs, int concurrency, CompletionService<JobRun> threads)
      throws InterruptedException, ExecutionException {
    List<WorkloadJob> waiting = new ArrayList<>(jobs);
    int running = 0;
    while (finished.size() < jobs.size()) {
      Optional<WorkloadJob> ready =
          waiting.stream().filter(job -> finished.keySet().containsAll(job.inputs())).findFirst();
      if (ready.isPresent() && running < concurrency) {
        waiting.remove(ready.get());
        threads.submit(taskFor(ready.get()));
        running++;
      } else if (running > 0) {
        JobRun run = threads.take().get();
        finished.put(run.job().name(), run);
        running--;
      } else {
        throw new IllegalArgumentException(
            waiting.getFirst().name() + " reads a job that is not in the night");
      }
    }
    return finished;
  }

  private Callable<JobRun> taskFor(WorkloadJob job) {
    for (String input : job.inputs()) {
      JobRun run = finished.get(input);
      if (run != null && run.failure() != null) {
        return () -> new JobRun(job, run.endMs(), run.endMs(), "its input " + input + " failed");
      }
    }
    return () -> {
      double startMs = elapsedMs();
      try {
        action.run(job);
        return new JobRun(job, startMs, elapsedMs(), null);
      } catch (SQLException | IOException e) {
        return new JobRun(job, startMs, elapsedMs(), e.toString());
      }
    };
  }

  private double elapsedMs() {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
