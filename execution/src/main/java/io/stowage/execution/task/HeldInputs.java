package io.stowage.execution.task;

import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.stage.Piece;
import java.util.List;

/**
 * How one task reads the output of earlier stages. Each stream has the columns of the given scan,
 * so the holder picks the scan's positions, and keeps the order of its piece.
 *
 * <p>A stream should hold nothing until it is first read, since a merge opens only some at a time.
 * Every stream is closed. For a build side that tasks share, the context is not the task's: a
 * stream that waits must watch the task's own {@link Cancellation}.
 */
public interface HeldInputs {
  /**
   * One piece, of a held scan or of an aligning exchange. It may leave out the rows beyond the
   * task's interval, but need not.
   *
   * @param node the leaf: the scan, or the exchange above it
   */
  Operator piece(TaskContext context, int node, HeldScan scan, Piece piece);

  /**
   * What the senders of any other exchange have for this task, in the senders' order. If the
   * exchange claims no order, one stream may serve for several senders.
   */
  List<Operator> senders(TaskContext context, int node, HeldScan scan);
}
