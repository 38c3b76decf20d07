package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import org.jspecify.annotations.Nullable;

/**
 * An exception that carries its own {@link TaskFault}, for code that knows how the job runner
 * should react.
 */
public final class TaskFaultException extends StowageException {
  private static final long serialVersionUID = 1;

  private final transient TaskFault fault;

  private TaskFaultException(
      TaskFault fault, SqlState state, String message, @Nullable Throwable cause) {
    super(state, message, cause);
    this.fault = fault;
  }

  /** Reports that a worker cannot serve a task output that it should hold. */
  public static TaskFaultException lost(
      WorkerId worker, String problem, @Nullable Throwable cause) {
    return new TaskFaultException(
        new TaskFault.WorkerLost(worker),
        SqlState.CONNECTION_FAILURE,
        "worker %s %s".formatted(worker, problem),
        cause);
  }

  public static TaskFaultException dropped(WorkerId holder, int task) {
    return new TaskFaultException(
        new TaskFault.OutputDropped(holder, task),
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "worker %s has dropped the output of task %d".formatted(holder, task),
        null);
  }

  public static TaskFaultException surrendered() {
    return new TaskFaultException(
        new TaskFault.Surrendered(),
        SqlState.QUERY_CANCELED,
        "the task went to another worker",
        null);
  }

  public TaskFault fault() {
    return fault;
  }
}
