package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import org.jspecify.annotations.Nullable;

/**
 * An exception that carries its own {@link Fault}, for code that knows how the job runner should
 * react.
 */
public final class FaultException extends StowageException {
  private static final long serialVersionUID = 1;

  private final transient Fault fault;

  private FaultException(Fault fault, SqlState state, String message, @Nullable Throwable cause) {
    super(state, message, cause);
    this.fault = fault;
  }

  /** Reports that a worker cannot serve a task output that it should hold. */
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
