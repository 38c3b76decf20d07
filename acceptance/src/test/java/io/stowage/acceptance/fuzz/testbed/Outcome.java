package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.Change;
import io.stowage.coordinator.run.Run;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.Stage;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * The outcome of running a job once.
 *
 * @param planned the first plan, made before anything was measured
 * @param work the counters of every task that succeeded
 * @param rows the rows of a query's result; empty for a write
 * @param written the files of a write, each with all the workers that hold it
 */
public record Outcome(
    JobPlan planned,
    Run run,
    List<Work> work,
    List<List<Value>> rows,
    Optional<Change.Contents> written,
    int attempts,
    boolean crashed) {
  /** What one task of a stage counted. */
  public record Work(Stage stage, Counters counters) {}

  /** Whether every task ran once, and where it was meant to. */
  public boolean wasCalm() {
    return !crashed && run.figures().retries() == 0;
  }
}
