package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.MissedWritePlaceholder;
import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.View;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.sql.bind.ViewDefinitionBinder;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Runs the jobs that the catalog executes as one schema command. They need no worker and skip the
 * queue, so a COMMIT never waits for a place.
 */
record SchemaStatementRunner(
    CoordinatorContext context, StatementRequest request, StatementCancellation cancellation) {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);

  static boolean runs(SqlStatement statement) {
    return statement instanceof SqlStatement.ChangeSchema
        || statement instanceof SqlStatement.CreateView;
  }

  StatementReply run() {

    JobCatalogClient jobClient =
        context.newJobClient(JobSubmissionCodec.of(request, context.clusterView().self()));
    cancellation.belongsTo(jobClient::answeringId);
    JobRecord job;
    try {
      job =
          context.followingMoves(
              request,
              named -> new SchemaStatementRunner(context, named, cancellation).send(jobClient));
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (StowageException e) {
      // The job's key may have another outcome already, which the client then gets.
      job = jobClient.abort(e, JobMetrics.NONE);
      if (job.failure().equals(Optional.of(JobFailure.of(e)))) {
        throw e;
      }
    }
    return ReplyBuilder.of(
        request.statement(), new AttemptOutcome.Recorded(jobClient.await(job, cancellation)));
  }

  private SchemaCommand command() {
    PlanningSnapshot snapshot =
        context.snapshot(request.statement(), request.jobSettings(), Instant.now());

    if (request.statement()
        instanceof SqlStatement.ChangeSchema(_, SchemaCommand.DropObjects drop)) {
      drop.names().stream().filter(PgCatalogDatabase::hasRelation).forEach(this::requireStored);
    }
    return request.statement() instanceof SqlStatement.CreateView create
        ? new SchemaCommand.CreateView(bind(create, snapshot), create.orReplace())
        : new FunctionSignatureCheck(context, request)
            .checked(((SqlStatement.ChangeSchema) request.statement()).command());
  }

  private View bind(SqlStatement.CreateView create, PlanningSnapshot snapshot) {
    return MissedWritePlaceholder.viewOf(create, snapshot.tables())
        .orElseGet(
            () ->
                request
                    .jobSettings()
                    .timeZone()
                    .apply(() -> new ViewDefinitionBinder(snapshot.binder()).bind(create)));
  }

  /** The catalog knows no table of pg_catalog, and so would pass over one with IF EXISTS. */
  private void requireStored(String name) {
    var alone = new SqlStatement.DropTable(request.statement().text(), name, true, false);
    context.snapshot(alone, request.jobSettings(), Instant.now()).requireStored(name);
  }

  /**
   * A COMMIT waits while repair copies the transaction's files, if workers have died, and for an
   * older job that keeps losing races for one of its tables. A view is bound again if its columns
   * have changed since.
   */
  private JobRecord send(JobCatalogClient jobClient) {
    RetryBackoff backoff = new RetryBackoff(FIRST_PAUSE, LONGEST_PAUSE, context.patience());
    RetryBackoff deferrals = OutputCommitter.newDeferrals();
    while (true) {
      SchemaCommand command = cancellation.polled(() -> context.inPlanningTime(this::command));
      try {
        if (command instanceof SchemaCommand.CommitTransaction) {
          requireLiveHolders();
        }
        return jobClient.runSchemaCommand(
            command, request.jobSettings().resolutionOf(request.statement()));
      } catch (StowageException e) {
        if (e.state() == SqlState.OBJECT_IN_USE) {
          if (deferrals.pauseUnlessExhausted(cancellation)) {
            continue;
          }
          throw new StowageException(
              SqlState.SERIALIZATION_FAILURE, String.valueOf(e.getMessage()), e);
        }
        boolean mayPass =
            e.state() == SqlState.INSUFFICIENT_RESOURCES
                || e.state() == SqlState.SERIALIZATION_FAILURE;
        if (!mayPass || !backoff.pauseUnlessExhausted(cancellation)) {
          throw e;
        }
      }
    }
  }

  private void requireLiveHolders() {
    var query = new CatalogQuery.ListWrittenHolders(request.jobSettings().scope());
    List<List<WorkerId>> holders = context.catalog().call(query);
    if (holders.isEmpty()) {
      return;
    }
    try (AttemptExecution execution =
        context.engine(JobSettings.NATIVE).open(AttemptContext.unlistedAttempt())) {
      if (!new HolderCheck(execution, context.clusterView().topology(), cancellation)
          .areSafe(holders, () -> context.catalog().call(query))) {
        throw TransactionCommitter.tooFewReplicas();
      }
    }
  }
}
