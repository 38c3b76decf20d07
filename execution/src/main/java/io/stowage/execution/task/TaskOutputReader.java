package io.stowage.execution.task;

import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.TaskOutput;
import java.util.List;

/**
 * Gives one task the materialized output of earlier stages. Each stream has the columns of the
 * given scan, and keeps the order in which the rows were produced.
 *
 * <p>A stream should hold no resources until it is first read, because a merge opens only some of
 * its inputs at a time. The task closes every stream. For a build side that tasks share, the
 * context does not belong to the task, so a stream that blocks must watch the task's own {@link
 * CancellationToken}.
 */
public interface TaskOutputReader {
  /** For a task that reads only files. */
  TaskOutputReader NONE =
      new TaskOutputReader() {
        @Override
        public BatchOperator taskOutput(
            TaskContext context, int node, MaterializedScan scan, TaskOutput output) {
          throw new IllegalStateException("node " + node + " has no input here");
        }

        @Override
        public List<BatchOperator> senders(TaskContext context, int node, MaterializedScan scan) {
          throw new IllegalStateException("node " + node + " has no input here");
        }
      };

  /**
   * Reads one task output, for a materialized scan or an aligning exchange. Rows outside the task's
   * interval may or may not be left out.
   *
   * @param node the leaf: the scan, or the exchange above it
   */
  BatchOperator taskOutput(TaskContext context, int node, MaterializedScan scan, TaskOutput output);

  /**
   * What the senders of any other exchange have for this task, in the senders' order. If the
   * exchange claims no order, one stream may serve for several senders, in any order.
   */
  List<BatchOperator> senders(TaskContext context, int node, MaterializedScan scan);
}
