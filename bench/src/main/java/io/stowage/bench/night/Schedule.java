package io.stowage.bench.night;

import io.stowage.bench.workload.Job;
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
final class Schedule {
  interface Work {
    void run(Job job) throws SQLException, IOException;
  }

  /** When one job ran, in milliseconds from the start of the first, and why it failed if it did. */
  record Turn(Job job, double startMs, double endMs, @Nullable String failure) {}

  private final long startNanos = System.nanoTime();
  private final Map<String, Turn> finished = new HashMap<>();
  private final Work work;

  private Schedule(Work work) {
    this.work = work;
  }

  /**
   * Runs the jobs, and returns their runs in the order given. A job whose input failed fails
   * without being run.
   */
  static List<Turn> run(List<Job> jobs, int concurrency, Work work) throws InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(concurrency)) {
      Map<String, Turn> turns =
          new Schedule(work).run(jobs, concurrency, new ExecutorCompletionService<>(threads));
      return jobs.stream().map(job -> turns.get(job.name())).toList();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the benchmark itself failed", e);
    }
  }

  private Map<String, Turn> run(List<Job> jobs, int concurrency, CompletionService<Turn> threads)
      throws InterruptedException, ExecutionException {
    List<Job> waiting = new ArrayList<>(jobs);
    int running = 0;
    while (finished.size() < jobs.size()) {
      Optional<Job> ready =
          waiting.stream().filter(job -> finished.keySet().containsAll(job.inputs())).findFirst();
      if (ready.isPresent() && running < concurrency) {
        waiting.remove(ready.get());
        threads.submit(turnOf(ready.get()));
        running++;
      } else if (running > 0) {
        Turn turn = threads.take().get();
        finished.put(turn.job().name(), turn);
        running--;
      } else {
        throw new IllegalArgumentException(
            waiting.getFirst().name() + " reads a job that is not in the night");
      }
    }
    return finished;
  }

  private Callable<Turn> turnOf(Job job) {
    for (String input : job.inputs()) {
      Turn turn = finished.get(input);
      if (turn != null && turn.failure() != null) {
        return () -> new Turn(job, turn.endMs(), turn.endMs(), "its input " + input + " failed");
      }
    }
    return () -> {
      double startMs = elapsedMs();
      try {
        work.run(job);
        return new Turn(job, startMs, elapsedMs(), null);
      } catch (SQLException | IOException e) {
        return new Turn(job, startMs, elapsedMs(), e.toString());
      }
    };
  }

  private double elapsedMs() {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
