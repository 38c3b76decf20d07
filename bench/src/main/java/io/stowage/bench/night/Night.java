package io.stowage.bench.night;

import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.systems.Costs;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A workload on a system.
 *
 * @param concurrency how many jobs are submitted at a time
 * @param scratch where the reference keeps its files
 * @param progress is told of each step, a line at a time
 */
public record Night(
    Workload workload,
    SystemUnderTest system,
    int concurrency,
    Path scratch,
    Consumer<String> progress) {
  public void load() throws IOException, InterruptedException {
    progress.accept("Loading the tables");
    Loading.loadAll(workload.tables(), system::load);
  }

  /** Runs jobs that are neither timed nor checked, and are not those of a night with this seed. */
  public void warmUp(int count, long seed) throws SQLException, IOException, InterruptedException {
    progress.accept("Warming up on " + count + " jobs");
    List<Job> jobs = workload.jobs("warm", count, ~seed);
    for (Schedule.Turn turn : Schedule.run(jobs, concurrency, system::run)) {
      if (turn.failure() != null) {
        progress.accept(turn.job().name() + " failed: " + turn.failure());
      }
    }
    drop(jobs);
  }

  /** Times the jobs, then checks what they published, and drops what was right. */
  public List<Outcome> run(int count, long seed)
      throws SQLException, IOException, InterruptedException {
    progress.accept("Running " + count + " jobs, " + concurrency + " at a time");
    List<Schedule.Turn> turns =
        Schedule.run(workload.jobs("night", count, seed), concurrency, system::run);
    Map<String, Costs> costs = system.costs();

    List<Job> published =
        turns.stream().filter(turn -> turn.failure() == null).map(Schedule.Turn::job).toList();
    progress.accept("Checking " + published.size() + " answers against DuckDB");
    Map<String, String> wrong = Answers.check(system, workload.tables(), published, scratch);
    drop(published.stream().filter(job -> !wrong.containsKey(job.name())).toList());

    return turns.stream()
        .map(turn -> outcome(turn, wrong.get(turn.job().name()), costs.get(turn.job().name())))
        .toList();
  }

  private static Outcome outcome(
      Schedule.Turn turn, @Nullable String difference, @Nullable Costs costs) {
    Job job = turn.job();
    boolean failed = turn.failure() != null;
    Verdict checked = difference == null ? Verdict.RIGHT : Verdict.WRONG;
    return new Outcome(
        job.name(),
        job.template(),
        job.group(),
        turn.startMs(),
        turn.endMs() - turn.startMs(),
        failed ? Verdict.FAILED : checked,
        failed ? turn.failure() : difference,
        failed ? null : costs);
  }

  private void drop(List<Job> jobs) throws SQLException, IOException {
    for (Job job : jobs) {
      system.drop(job.name());
    }
  }
}
