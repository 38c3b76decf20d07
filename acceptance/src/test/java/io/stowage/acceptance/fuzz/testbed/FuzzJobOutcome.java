package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.adaptive.ExecutedPlan;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;

/**
 * The outcome of running a job once.
 *
 * @param planned the first plan, made before anything was measured
 * @param tasks the counters of every task that succeeded
 * @param rows the rows of a query's result; empty for a write
 * @param written the files of a write, each with all the workers that hold it
 */
public record FuzzJobOutcome(
    JobPlan planned,
    ExecutedPlan run,
    List<CompletedTask> tasks,
    List<List<Value>> rows,
    Optional<TableChange.TableContents> written,
    int attempts,
    boolean crashed) {
  /** What one task of a stage counted. */
  public record CompletedTask(Stage stage, TaskCounters counters) {}

  /** Whether every task ran once, and where it was meant to. */
  public boolean ranWithoutFaults() {
    return !crashed && run.metrics().retries() == 0;
  }
}
