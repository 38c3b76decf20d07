package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.history.IdempotencyKeyStore;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Instant;
import java.util.List;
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
      UserIdentity user, SessionScope scope, List<String> searchPath, List<String> names) {
    List<String> understood =
        context.clusterView().topology().clusterVersion() >= SoftwareRelease.STRICT_RIGHTS_VERSION
            ? searchPath
            : ObjectNames.withOwnSchema(searchPath, user.name());
    return context
        .catalog()
        .within(scope)
        .call(new CatalogQuery.ResolveNames(user, understood, names));
  }

  @Override
  public void recordFailedCommit(JobSettings keyed, StowageException error) {
    JobCatalogClient jobClient =
        context.newJobClient(
            JobSubmissionCodec.of(keyed, COMMIT.text(), context.clusterView().self()));
    try {
      jobClient.abort(error, JobMetrics.NONE);
    } catch (CatalogUnreachableException e) {
      recovery.end(jobClient, error);
      throw e;
    } catch (StowageException e) {
      // A COMMIT that has the key already differs from this one by its digest of the writes.
      if (e.state() != SqlState.INVALID_PARAMETER_VALUE) {
        throw e;
      }
    }
  }

  @Override
  public boolean hasSucceeded(UserIdentity user, String key) {
    var filter =
        new JobFilter(
            JobFilter.Range.ALL,
            // An older job has given its key up.
            new JobFilter.Range(
                Instant.now().toEpochMilli() - IdempotencyKeyStore.LIFE_MS, Long.MAX_VALUE),
            List.of(key),
            List.of(user.name()),
            List.of(),
            List.of(JobState.DONE));
    return context
        .catalog()
        .jobs(new CatalogQuery.ListJobs(filter, true, false, CatalogQuery.MAX_PAGE))
        .anyMatch(job -> filter.accepts(job) && job.submission().principal().equals(user));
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
