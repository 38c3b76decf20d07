package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.SessionWorkspaces.WorkspaceHandle;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Holds a session's workspace from its first use until it is closed. {@link #shutDown} may be
 * called from another thread, and whichever thread takes the workspace out closes it.
 */
final class WorkspaceSlot {
  private final StatementExecutor executor;
  private final AtomicReference<Optional<WorkspaceHandle>> held =
      new AtomicReference<>(Optional.empty());
  private volatile long number;
  private volatile boolean isShutDown;

  WorkspaceSlot(StatementExecutor executor) {
    this.executor = executor;
  }

  /**
   * The workspace's number, or 0 if there is none. It outlasts a shutdown, so that a statement
   * which races with that fails, and is not published outside its transaction.
   */
  long number() {
    return number;
  }

  void open() {
    if (number == 0) {
      hold(executor.workspaces().open());
    }
  }

  /** Takes over a workspace that has just been opened, unless it has one already. */
  void hold(WorkspaceHandle opened) {
    if (number == 0) {
      number = opened.number();
      held.set(Optional.of(opened));
      if (isShutDown) {
        shutDown();
      }
    }
  }

  void close() {
    number = 0;
    take().ifPresent(workspace -> executor.workspaces().close(workspace));
  }

  /**
   * Runs a COMMIT, which closes the workspace if it succeeds. A client that leaves meanwhile does
   * not interrupt it.
   */
  void closeBy(Supplier<StatementReply> commit) {
    Optional<WorkspaceHandle> taken = take();
    boolean isClosed = false;
    try {
      if (taken.isEmpty() && isShutDown) {
        // The COMMIT could only fail, and would use its key up before the client sends it again.
        throw new StowageException(
            SqlState.QUERY_CANCELED,
            "the transaction was rolled back because its client went away");
      }
      var _ = commit.get();
      isClosed = true;
    } finally {
      number = 0;
      if (!isClosed) {
        taken.ifPresent(workspace -> executor.workspaces().close(workspace));
      }
    }
  }

  void shutDown() {
    isShutDown = true;
    take().ifPresent(workspace -> executor.workspaces().close(workspace));
  }

  private Optional<WorkspaceHandle> take() {
    return held.getAndSet(Optional.empty());
  }
}
