package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.OptionalLong;

/**
 * The right to read on in an open result. It ends when its user is dropped or loses any role, since
 * nothing records through which of them the query could read its tables. The same holds for the
 * owners of its views.
 */
public final class ResultPermit {
  private final StatementExecutor executor;
  private final UserIdentity reader;
  private final OptionalLong job;

  ResultPermit(StatementExecutor executor, UserIdentity reader, OptionalLong job) {
    this.executor = executor;
    this.reader = reader;
    this.job = job;
  }

  /** Call this before each further read. */
  public void require() {
    if (executor.lastRevocationOf(reader, job) > job.orElse(Long.MAX_VALUE)) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to read on, since \"%s\" or the owner of a view has lost a role after this query began; send it again"
              .formatted(reader.name()));
    }
  }
}
