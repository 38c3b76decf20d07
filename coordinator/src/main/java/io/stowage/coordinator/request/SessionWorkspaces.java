package io.stowage.coordinator.request;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SourceObject;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Table;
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

  /** What came of claiming a key. */
  sealed interface Claim {
    /** Its token closes the workspace only if the claim has opened that. */
    record Granted(WorkspaceHandle workspace) implements Claim {}

    record Taken(KeyHolder holder) implements Claim {}
  }

  /**
   * Claims the settings' key for their transaction, or for a new one if they have none. See {@link
   * JobCatalogCommand.ClaimKey}.
   *
   * @param text what an error is recorded under
   */
  Claim claim(JobSettings settings, String text, Optional<JobFailure> error);

  /** Returns when the job has ended. It does not end the job if it is cancelled. */
  JobRecord awaitEnd(JobRecord job, StatementCancellation cancellation);

  /** Whether a table of this name has been published. */
  boolean isPublished(String table);

  /** A table as a session sees it. */
  Optional<Table> findTable(SessionScope scope, String name);

  boolean hasTemporaryIndex(SessionScope scope, String name);

  /** The jobs that a COMMIT has published, oldest first, as far as the history has them. */
  List<JobRecord> jobsOfTransaction(long commit);

  /** What a statement would read now, as its session sees that. */
  List<SourceObject> sourcesOf(StatementRequest request);
}
