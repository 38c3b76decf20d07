package io.stowage.protocol.link;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A call was given up because its worker has fallen silent, to the coordinators too. It may return
 * with all that it had, so a caller that has no other worker to turn to should try again.
 */
public final class SilentWorkerException extends StowageException {
  private static final long serialVersionUID = 1;

  public SilentWorkerException(WorkerId worker) {
    super(SqlState.CONNECTION_FAILURE, "worker " + worker + " has fallen silent");
  }

  public static boolean isCauseOf(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(SilentWorkerException.class::isInstance);
  }
}
