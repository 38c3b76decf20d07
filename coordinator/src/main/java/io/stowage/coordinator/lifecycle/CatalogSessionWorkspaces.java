package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogQuery.ReadTables;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.statement.RequiredPrivileges;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Keeps sessions' workspaces in the catalog, on behalf of this coordinator's incarnation. */
record CatalogSessionWorkspaces(CoordinatorContext context, JobRecovery recovery)
    implements SessionWorkspaces {
  @Override
  public WorkspaceHandle open() {
    String token = UUID.randomUUID().toString();
    try {
      long number = open(token);
      if (number == 0) {
        // This coordinator was declared dead, and registers again.
        context.clusterView().refresh();
        number = open(token);
      }
      if (number == 0) {
        throw new StowageException(
            SqlState.ADMIN_SHUTDOWN, "the cluster keeps declaring this coordinator dead");
      }
      return new WorkspaceHandle(number, token);
    } catch (CatalogUnreachableException e) {
      recovery.finishInBackground(() -> close(token));
      throw e;
    }
  }

  @Override
  public void close(WorkspaceHandle workspace) {
    try {
      close(workspace.token());
    } catch (CatalogUnreachableException _) {
      recovery.finishInBackground(() -> close(workspace.token()));
    }
  }

  @Override
  public NameResolution resolve(
      UserIdentity user,
      SessionScope scope,
      List<String> searchPath,
      List<String> names,
      Optional<String> filled) {

    return context
        .catalog()
        .within(scope)
        .call(new CatalogQuery.ResolveNames(user, searchPath, names, filled));
  }

  @Override
  public List<View> viewsOf(SqlStatement statement, UserIdentity user, SessionScope scope) {
    return context
        .catalog()
        .within(scope)
        .call(new ReadTables(user, RequiredPrivileges.of(statement)))
        .views();
  }

  @Override
  public boolean isLost(UserIdentity user, SessionScope scope) {
    try {
      var _ = resolve(user, scope, List.of(), List.of(), Optional.empty());
      return false;
    } catch (StowageException e) {
      if (e.state() != SqlState.SERIALIZATION_FAILURE) {
        throw e;
      }
      return true;
    }
  }

  @Override
  public void watchKey(long transaction, UserIdentity user, String key) {
    var _ = context.catalog().call(new JobCatalogCommand.WatchKey(transaction, user, key));
  }

  @Override
  public boolean holdFailure(
      long transaction, JobSettings settings, String text, StowageException error) {
    var held =
        new HeldFailure(
            JobSubmissionCodec.of(settings, text, context.clusterView().self())
                .within(JobSubmission.SHOWN_CHARS),
            JobFailure.of(error));
    return context
        .catalog()
        .call(new JobCatalogCommand.HoldFailure(transaction, Optional.of(held)));
  }

  @Override
  public void releaseFailure(long transaction) {
    var _ =
        context.catalog().call(new JobCatalogCommand.HoldFailure(transaction, Optional.empty()));
  }

  private long open(String token) {
    return context
        .catalog()
        .call(new WorkspaceCommand.OpenWorkspace(token, context.clusterView().self()));
  }

  private void close(String token) {
    context.catalog().call(new WorkspaceCommand.CloseWorkspace(token));
  }
}
