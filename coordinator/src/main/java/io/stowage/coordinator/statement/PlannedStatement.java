package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.table.View;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A statement that has been planned against one state of the catalog.
 *
 * @param memoryEstimate the memory that it is expected to use at each worker
 */
public record PlannedStatement(JobReadWriteSet readWriteSet, long memoryEstimate, Body body) {
  /** A statement that is planned only as it runs, and so has no memory estimate. */
  PlannedStatement(JobReadWriteSet readWriteSet, Body body) {
    this(readWriteSet, 0, body);
  }

  /** What runs once Begin has verified the plan's assumptions. It publishes nothing itself. */
  public interface Body {
    AttemptResult run(AttemptContext attemptContext) throws InterruptedException;
  }

  /** The same, with Begin verifying the views that the plan was made from. */
  public PlannedStatement through(List<View> views) {
    return new PlannedStatement(readWriteSet.through(views), memoryEstimate, body);
  }

  /** The same, with Begin verifying that its inputs still have the rows that they have here. */
  PlannedStatement assumingRowsOf(TableLookup tables) {
    List<TableVersionAssumption> exact =
        readWriteSet.assumptions().stream()
            .map(
                input ->
                    new TableVersionAssumption(
                        input.table(),
                        input.layoutVersion(),
                        tables
                            .find(input.table())
                            .map(table -> OptionalLong.of(table.dataVersion()))
                            .orElse(input.dataVersion()),
                        input.secondLayouts()))
            .toList();
    return new PlannedStatement(
        new JobReadWriteSet(
            exact, readWriteSet.target(), readWriteSet.purpose(), readWriteSet.views()),
        memoryEstimate,
        body);
  }

  /** A statement that reads no table, and whose result is known already. */
  static PlannedStatement withKnownResult(Optional<String> target, AttemptResult result) {
    return new PlannedStatement(new JobReadWriteSet(List.of(), target), 0, _ -> result);
  }
}
