package io.stowage.bench.night;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.stowage.bench.night.Outcome.Verdict;
import io.stowage.bench.systems.Cost;
import io.stowage.bench.systems.Costs;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Job;
import io.stowage.bench.workload.Slate;
import io.stowage.bench.workload.Table;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs lists of jobs on one system: it times them, checks their answers and drops their outputs.
 *
 * @param concurrency how many jobs are submitted at a time
 * @param progress is told of each step, a line at a time
 * @param verbose whether {@code progress} is also told as each table and each timed job is done
 */
public record Night(
    SystemUnderTest system,
    AnswerCheck answers,
    int concurrency,
    Consumer<String> progress,
    boolean verbose) {
  public Night(
      SystemUnderTest system, AnswerCheck answers, int concurrency, Consumer<String> progress) {
    this(system, answers, concurrency, progress, false);
  }

  /** Is told when the timed part of a night starts and ends. */
  public interface Timekeeper {
    Timekeeper NONE = new Timekeeper() {};

    default void starting() throws SQLException, IOException, InterruptedException {}

    default void ended() throws SQLException, IOException, InterruptedException {}
  }

  public void load(List<Table> tables) throws IOException, InterruptedException {
    progress.accept("Loading the tables");
    Stopwatch clock = Stopwatch.createStarted();
    Loading.loadAll(
        tables,
        table -> {
          system.load(table);
          detail(clock, "loaded " + table.name());
        });
  }

  /** Runs jobs that are neither timed nor checked. */
  public void warmUp(Slate slate) throws SQLException, IOException, InterruptedException {
    progress.accept("Warming up on " + slate.timed().size() + " jobs");
    prepare(slate);
    runUntimed(slate.timed());
    drop(slate.timed());
    drop(slate.preparation());
  }

  /** Times the jobs, then checks what they published, and drops what was right. */
  public List<Outcome> run(Slate slate, Timekeeper timekeeper)
      throws SQLException, IOException, InterruptedException {
    prepare(slate);
    progress.accept("Running " + slate.timed().size() + " jobs, " + concurrency + " at a time");
    timekeeper.starting();
    List<Schedule.Turn> turns = runTimed(slate.timed());
    timekeeper.ended();
    Map<String, Costs> costs = system.costs();

    List<Job> published =
        turns.stream().filter(turn -> turn.failure() == null).map(Schedule.Turn::job).toList();
    progress.accept("Checking " + published.size() + " answers against " + answers.reference());
    Map<String, String> wrong = answers.check(system, slate, published);
    drop(published.stream().filter(job -> !wrong.containsKey(job.name())).toList());
    drop(slate.preparation().stream().filter(job -> !slate.times(job)).toList());

    return turns.stream().map(turn -> outcome(turn, wrong.get(turn.job().name()), costs)).toList();
  }

  private List<Schedule.Turn> runTimed(List<Job> jobs) throws InterruptedException {
    Stopwatch clock = Stopwatch.createStarted();
    AtomicInteger published = new AtomicInteger();
    return Schedule.run(
        jobs,
        concurrency,
        job -> {
          Stopwatch own = Stopwatch.createStarted();
          try {
            system.run(job);
          } catch (SQLException e) {
            detail(clock, "%s FAILED after %s: %s".formatted(job.name(), own, e.getMessage()));
            throw e;
          }
          detail(
              clock,
              "%d of %d published: %s in %s"
                  .formatted(published.incrementAndGet(), jobs.size(), job.name(), own));
        });
  }

  private void detail(Stopwatch clock, String line) {
    if (verbose) {
      progress.accept("%5d s  %s".formatted(clock.elapsed().toSeconds(), line));
    }
  }

  private void prepare(Slate slate) throws SQLException, IOException, InterruptedException {
    runUntimed(slate.preparation());
    drop(slate.preparation().stream().filter(slate::times).toList());
    // Some systems report each cost only once. Read these now, so that they are not added to the
    // timed run's.
    system.costs();
  }

  private void runUntimed(List<Job> jobs) throws InterruptedException {
    for (Schedule.Turn turn : Schedule.run(jobs, concurrency, system::run)) {
      if (turn.failure() != null) {
        progress.accept(turn.job().name() + " failed: " + turn.failure());
      }
    }
  }

  private static Outcome outcome(
      Schedule.Turn turn, @Nullable String difference, Map<String, Costs> costs) {
    Job job = turn.job();
    Costs own = costs.getOrDefault(job.name(), Costs.NONE);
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
        failed ? wasted(own) : own);
  }

  /** A failed job moved no useful bytes, but the work that it repeated still counts. */
  private static Costs wasted(Costs costs) {
    return new Costs(
        Maps.filterKeys(costs.amounts(), cost -> cost == Cost.RETRY_BYTES || cost == Cost.RETRIES));
  }

  private void drop(List<Job> jobs) throws SQLException, IOException {
    for (Job job : jobs) {
      system.drop(job.name());
    }
  }
}
