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
 * What came of running a job once.
 *
 * @param planned before anything was measured
 * @param work of every task that ended well
 * @param rows of a result; none for a write
 * @param written by a write, each file with all its holders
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
