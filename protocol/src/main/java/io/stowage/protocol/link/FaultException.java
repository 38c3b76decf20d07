package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import org.jspecify.annotations.Nullable;

/** A failure whose meaning for the job runner is known where it is thrown. */
public final class FaultException extends StowageException {
  private static final long serialVersionUID = 1;

  private final transient Fault fault;

  private FaultException(Fault fault, SqlState state, String message, @Nullable Throwable cause) {
    super(state, message, cause);
    this.fault = fault;
  }

  /** A worker cannot serve what it should hold. */
  public static FaultException lost(WorkerId worker, String problem, @Nullable Throwable cause) {
    return new FaultException(
        new Fault.WorkerLost(worker),
        SqlState.CONNECTION_FAILURE,
        "worker %s %s".formatted(worker, problem),
        cause);
  }

  public Fault fault() {
    return fault;
  }
}
