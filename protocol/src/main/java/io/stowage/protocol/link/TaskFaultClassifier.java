package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.rpc.FailureUnwrapper;
import java.util.EnumSet;
import java.util.Set;

/** Classifies exceptions as task faults, which tell the job runner whether and where to retry. */
public final class TaskFaultClassifier {
  /** Errors that are specific to one machine or one moment, so that a retry may succeed. */
  private static final Set<SqlState> TRANSIENT =
      EnumSet.of(
          SqlState.INSUFFICIENT_RESOURCES,
          SqlState.DISK_FULL,
          SqlState.OUT_OF_MEMORY,
          SqlState.IO_ERROR,
          SqlState.DATA_CORRUPTED,
          SqlState.QUERY_CANCELED);

  private TaskFaultClassifier() {}

  /** Classifies a failure of work on this worker. */
  public static TaskFault faultOf(Throwable failure, WorkerId worker) {
    StowageException known = FailureUnwrapper.unwrap(failure);
    String message = String.valueOf(known.getMessage());
    if (known instanceof TaskFaultException classified) {
      return classified.fault();
    }
    if (known.state() == SqlState.CONNECTION_FAILURE) {
      return new TaskFault.WorkerLost(worker);
    }
    return TRANSIENT.contains(known.state())
        ? new TaskFault.Declined(known.state(), message)
        : new TaskFault.JobError(known.state(), message);
  }

  /**
   * Classifies a failure to fetch a task output. The worker that holds it counts as lost, unless a
   * bug or a quota is the reason.
   */
  public static StowageException ofHolder(Throwable failure, WorkerId holder) {
    StowageException known = FailureUnwrapper.unwrap(failure);
    return known.state() == SqlState.INTERNAL_ERROR
            || known.state() == SqlState.CONFIGURATION_LIMIT_EXCEEDED
        ? known
        : TaskFaultException.lost(holder, "did not deliver its rows: " + known.getMessage(), known);
  }

  /** Likewise, for a holder that may have dropped the outputs of this one's stage. */
  public static StowageException ofHolder(Throwable failure, TaskOutput output) {
    return FailureUnwrapper.unwrap(failure).state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
        ? TaskFaultException.dropped(output.worker(), output.task())
        : ofHolder(failure, output.worker());
  }
}
