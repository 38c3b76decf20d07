package io.stowage.coordinator.statement;

import io.stowage.catalog.job.JobMetrics;
import io.stowage.coordinator.request.GatheredWrite;
import io.stowage.model.stage.TaskCounters;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.GatheredWriteQuery;
import java.util.List;
import java.util.Optional;

/** Has the job of a {@link GatheredWrite} tell how many rows each of its executions has changed. */
record GatheredWriteCounter(
    PlanningSnapshot snapshot,
    OptimizerSettings settings,
    String table,
    Optional<GatheredWriteQuery> query) {
  PlannedStatement reportingTo(GatheredWrite write, PlannedStatement planned) {
    return new PlannedStatement(
        planned.readWriteSet(),
        planned.demand(),
        planned.files(),
        planned.claim(),
        context -> {
          AttemptResult result = planned.body().run(context);
          long rows = context.metrics().total().outputRows();
          Optional<List<Long>> evident =
              query.isEmpty() ? Optional.of(List.of(rows)) : query.get().countsWithSum(rows);
          write.report(
              evident.isPresent() ? evident.get() : count(query.orElseThrow(), rows, context));
          return result;
        });
  }

  /** It reads the version that the write has read, which the attempt still pins. */
  private List<Long> count(GatheredWriteQuery write, long rows, AttemptContext context)
      throws InterruptedException {
    PlanWithReplanSettings plan =
        context
            .metrics()
            .planning(
                () ->
                    snapshot.plan(
                        write.countingQuery(),
                        settings.distrustingContents().withSecondLayouts(false)));
    List<Long> counts = write.countsIn(context.runSideQuery(plan, context.input(table)));
    if (counts.stream().mapToLong(Long::longValue).sum() != rows) {
      throw new IllegalStateException(
          "the counts of gathered executions do not add up to the %d rows that they changed"
              .formatted(rows));
    }
    // A job's row count is that of its last run.
    context.metrics().ran(JobMetrics.ofLocalWork(TaskCounters.ZERO, rows, 0, 0));
    return counts;
  }
}
