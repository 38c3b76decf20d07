package io.stowage.coordinator.request;

import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;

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
      UserIdentity user, SessionScope scope, List<String> searchPath, List<String> names);

  /**
   * Makes an error the outcome of a transaction's key, unless the key has one. An earlier sending
   * of the transaction that is still on its way then cannot be published any more.
   */
  void recordFailedCommit(JobSettings keyed, StowageException error);

  /** Whether a job of this user has succeeded under the key. */
  boolean hasSucceeded(UserIdentity user, String key);
}
