package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.reply.ClaimReply;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.SessionWorkspaces;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** Keeps sessions' workspaces in the catalog, on behalf of this coordinator's incarnation. */
record CatalogSessionWorkspaces(CoordinatorContext context, JobRecovery recovery)
    implements SessionWorkspaces {
  @Override
  public WorkspaceHandle open() {
    String token = UUID.randomUUID().toString();
    return opening(
        token,
        () ->
            Optional.of(new WorkspaceHandle(open(token), token))
                .filter(opened -> opened.number() != 0));
  }

  @Override
  public Claim claim(JobSettings settings, String text, Optional<JobFailure> error) {
    JobSubmission sending =
        JobSubmissionCodec.of(settings, text, context.clusterView().self())
            .within(JobSubmission.SHOWN_CHARS);
    return opening(
        sending.token(),
        () ->
            switch (context
                .catalog()
                .call(
                    new JobCatalogCommand.ClaimKey(
                        sending.through(context.clusterView().self()), error))) {
              case ClaimReply.Granted(long workspace) ->
                  Optional.of(new Claim.Granted(new WorkspaceHandle(workspace, sending.token())));
              case ClaimReply.Taken(KeyHolder holder) -> Optional.of(new Claim.Taken(holder));
              case ClaimReply.RolledBack(JobFailure lost) -> throw lost.toException();
              case ClaimReply.CoordinatorFenced _ -> Optional.<Claim>empty();
            });
  }

  /** Sends a command that may open a workspace, and has no answer if this coordinator is dead. */
  private <T> T opening(String token, Supplier<Optional<T>> command) {
    try {
      return command
          .get()
          .or(
              () -> {
                context.clusterView().refresh();
                return command.get();
              })
          .orElseThrow(
              () ->
                  new StowageException(
                      SqlState.ADMIN_SHUTDOWN,
                      "the cluster keeps declaring this coordinator dead"));
    } catch (CatalogUnreachableException e) {
      recovery.finishInBackground(() -> close(token));
      throw e;
    }
  }

  @Override
  public JobRecord awaitEnd(JobRecord job, StatementCancellation cancellation) {
    return context.batchedRequests().awaitEnd(job.id(), cancellation);
  }

  @Override
  public List<SourceObject> sourcesOf(StatementRequest request) {
    return context.sourcesOf(request);
  }

  @Override
  public boolean isPublished(String table) {
    return context.catalog().tables(List.of(table)).find(table).isPresent();
  }

  @Override
  public Optional<Table> findTable(SessionScope scope, String name) {
    return context.catalog().within(scope).tables(List.of(name)).find(name);
  }

  @Override
  public boolean hasTemporaryIndex(SessionScope scope, String name) {
    return context
        .catalog()
        .within(scope)
        .allTables()
        .map(TableSummary::table)
        .filter(table -> ObjectNames.isTemporary(table.name()))
        .flatMap(table -> table.constraints().stream())
        .anyMatch(each -> each.kind().isIndex() && each.name().equals(name));
  }

  @Override
  public List<JobRecord> jobsOfTransaction(long commit) {
    Optional<JobSubmission> last =
        context
            .catalog()
            .call(new CatalogQuery.ReadJob(commit))
            .map(JobRecord::submission)
            .filter(it -> it.transaction().isPresent());
    if (last.isEmpty()) {
      return List.of();
    }
    var earlier =
        new JobFilter(
            new JobFilter.Range(0, commit - 1),
            JobFilter.Range.ALL,
            List.of(),
            List.of(last.get().user()),
            List.of(),
            List.of());
    return context
        .catalog()
        .jobs(new CatalogQuery.ListJobs(earlier, false, true, CatalogQuery.MAX_PAGE))
        .filter(
            job ->
                earlier.accepts(job)
                    && job.submission().transaction().equals(last.get().transaction()))
        .toList();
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
        .call(new CatalogQuery.ResolveNames(user, new NameSearch(searchPath, names, filled)));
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
