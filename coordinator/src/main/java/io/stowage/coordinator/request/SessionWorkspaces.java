package io.stowage.coordinator.request;

import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/** What a session needs from the catalog for its search path, temporary tables and transactions. */
public interface SessionWorkspaces {
  /** The job that publishes a transaction. */
  SqlStatement COMMIT =
      new SqlStatement.ChangeSchema("COMMIT", new SchemaCommand.CommitTransaction());

  /** A workspace that is open in the catalog. */
  record WorkspaceHandle(long number, String token) {}

  WorkspaceHandle open();

  /** Drops what is in the workspace. If the catalog does not answer, it is asked again later. */
  void close(WorkspaceHandle workspace);

  NameResolution resolve(
      UserIdentity user,
      SessionScope scope,
      List<String> searchPath,
      List<String> names,
      Optional<String> filled);

  /** The views that a statement reads, directly or not. Throws if the user may not run it. */
  List<View> viewsOf(SqlStatement statement, UserIdentity user, SessionScope scope);

  /** Whether the transaction has been rolled back, as when its coordinator was declared dead. */
  boolean isLost(UserIdentity user, SessionScope scope);

  /**
   * Has the catalog discard all but the transaction's temporary writes once the key is committed.
   */
  void watchKey(long transaction, UserIdentity user, String key);

  /**
   * Has the catalog make an error the outcome of the settings' key, if another sending arrives or
   * the transaction ends before {@link #releaseFailure}. Returns whether the transaction is open.
   */
  boolean holdFailure(long transaction, JobSettings settings, String text, StowageException error);

  void releaseFailure(long transaction);
}
