package io.stowage.coordinator.progress;

import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.OperatorWork;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.type.DataSize;
import java.util.List;
import java.util.Map;

/**
 * What one operator did, over all the tasks of its stage.
 *
 * @param output bytes are counted only where the byte bound needs them, and are zero elsewhere
 * @param micros its own time, without that of its inputs, summed over the tasks
 * @param largestTaskRows the most rows that it returned in one task
 * @param taskRows the sum of the tasks' rows, which exceeds the output if several tasks computed
 *     the same replicated rows
 */
record OperatorActuals(
    DataSize output,
    int tasks,
    long micros,
    long slowestTaskMicros,
    long largestTaskRows,
    long taskRows,
    long spilledBytes) {
  /**
   * The actuals of each of a finished stage's operators, in the order of {@link
   * PhysicalPlan#nodes()}.
   */
  static List<OperatorActuals> of(StageExecution stage, Map<PhysicalPlan, DataSize> measured) {
    OperatorActuals[] actuals =
        stage
            .plan()
            .nodes()
            .map(
                node ->
                    new OperatorActuals(
                        measured.getOrDefault(node, DataSize.ZERO), 0, 0, 0, 0, 0, 0))
            .toArray(OperatorActuals[]::new);
    for (TaskReport report : stage.reports()) {
      for (OperatorWork work : report.work()) {
        actuals[work.node()] =
            actuals[work.node()].plus(work, report.nodes().get(work.node()).rows());
      }
    }
    return List.of(actuals);
  }

  /**
   * The rows of the largest task, as a multiple of the average task's. It is 1 if all are equal.
   */
  double skew() {
    return taskRows == 0 ? 1 : (double) largestTaskRows * tasks / taskRows;
  }

  private OperatorActuals plus(OperatorWork work, long rows) {
    return new OperatorActuals(
        output,
        tasks + 1,
        micros + work.micros(),
        Math.max(slowestTaskMicros, work.micros()),
        Math.max(largestTaskRows, rows),
        taskRows + rows,
        spilledBytes + work.spilledBytes());
  }
}
