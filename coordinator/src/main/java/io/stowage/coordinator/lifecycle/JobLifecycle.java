package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.SnapshotCatalog;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.admission.AdmissionQueue;
import io.stowage.coordinator.admission.JobDemand;
import io.stowage.coordinator.admission.MemoryAdmissionController;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.coordinator.copyin.CopyInputSpool;
import io.stowage.coordinator.engine.JobTermsAttemptExecution;
import io.stowage.coordinator.engine.PoisonJobDetector;
import io.stowage.coordinator.patch.FullRunNeeded;
import io.stowage.coordinator.request.BatchQueryKey;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.coordinator.statement.AttemptResult;
import io.stowage.coordinator.statement.JobIdentity;
import io.stowage.coordinator.statement.JobMetricsCollector;
import io.stowage.coordinator.statement.PlannedStatement;
import io.stowage.coordinator.statement.StatementRows;
import io.stowage.coordinator.statement.WriterClaim;
import io.stowage.coordinator.systemtables.SystemTableReadLimiter;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.TableManifest;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.protocol.engine.ExecutionEngine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Takes one job from the admission queue to its outcome. Each attempt plans the statement, claims
 * memory, begins in the catalog, runs the plan, and then commits the output or streams the rows.
 */
final class JobLifecycle {
  private static final Duration DEFERRAL_PAUSE = Duration.ofMillis(500);

  /** After so many, a background job no longer lets writers go first, and runs at a user's pace. */
  private static final int CONFLICTS_BEFORE_HOLD = 2;

  private static final Duration LONGEST_HOLD = Duration.ofMinutes(30);

  private final CoordinatorContext context;
  private final StatementRequest request;
  private final Optional<CopyInputSpool> input;
  private final JobCatalogClient jobClient;
  private final StatementCancellation cancellation;
  private final Instant now;
  private final Runnable onDoubt;
  private final JobMonitor monitor;
  private final JobMetricsCollector metrics;
  private final JobIsolation isolation;
  private final PoisonJobDetector poisonDetector;
  private final PositionalColumnsCheck columns = new PositionalColumnsCheck();

  /** Whether a {@link QueryResultStreamer} has taken the job over, and will end it. */
  private boolean delivering;

  private final RetryBackoff lateCopies =
      new RetryBackoff(Duration.ofMillis(200), Duration.ofSeconds(1), Duration.ofSeconds(2));
  private Optional<WriterQueue.Place> place = Optional.empty();
  private boolean patchesAgain;
  private int conflicts;

  /** Leaves the current attempt's place and memory to other jobs. */
  private Runnable stepAside = () -> {};

  private SchedulingClass scheduling = SchedulingClass.DEFAULT;

  /** {@code onDoubt} is called if the job is left unfinished because the catalog is unreachable. */
  JobLifecycle(
      CoordinatorContext context,
      StatementRequest request,
      Optional<CopyInputSpool> input,
      JobCatalogClient jobClient,
      StatementCancellation cancellation,
      Instant now,
      Runnable onDoubt) {
    this.onDoubt = onDoubt;
    this.context = context;
    this.request = request;
    this.input = input;
    this.jobClient = jobClient;
    this.cancellation = cancellation;
    this.now = now;
    this.monitor = new JobMonitor(request, jobClient::id, context.log());
    this.metrics = monitor.metrics();
    this.isolation = new JobIsolation(jobClient, monitor, cancellation);
    this.poisonDetector = new PoisonJobDetector(isolation);
  }

  /**
   * Waits for admission and runs the job. The ticket is released before the client reads any rows.
   */
  AttemptOutcome.Final runWhenAdmitted(AdmissionQueue.Ticket ticket) {
    context.cancelledJobs().watch(jobClient, cancellation);
    context.activity().local().watch(monitor);
    try (ticket) {
      if (!ticket.mayRun()) {
        Optional<JobRecord> first = awaitTurn(ticket, Runnable::run);
        if (first.isPresent()) {
          return new AttemptOutcome.Recorded(first.get());
        }
      }
      metrics.admitted();
      scheduling = SchedulingClass.of(ticket.pool(), request.jobSettings().urgency(), now);
      AttemptOutcome.Final outcome =
          new JobRetryLoop(
                  request,
                  context.patience(),
                  monitor,
                  cancellation,
                  jobClient::isBehindOlderWriter)
              .run(settings -> attempt(settings, ticket));
      if (outcome instanceof AttemptOutcome.Recorded recorded) {
        count(recorded.job());
      }
      return outcome;
    } catch (CatalogUnreachableException e) {
      onDoubt.run();
      throw e;
    } catch (StowageException e) {
      return fail(e);
    } finally {
      place.ifPresent(WriterQueue.Place::leave);
      if (!delivering) {
        stopWatching();
      }
    }
  }

  /**
   * Records the error and throws it. If the job already has another outcome, returns that instead.
   */
  AttemptOutcome.Final fail(StowageException error) {
    StowageException definite =
        jobClient.unsettledPublication().isPresent() ? error : asDefiniteFailure(error);
    JobRecord job = end(() -> jobClient.abort(definite, metrics.total(0, 0)));
    count(job);
    if (job.failure().equals(Optional.of(JobFailure.of(definite)))) {
      monitor.log("ended as %s %s".formatted(job.state(), definite.forLog()));
      throw definite;
    }
    return new AttemptOutcome.Recorded(job);
  }

  /**
   * Changes the SQLSTATE of an error that clients would take for an unknown outcome, such as a
   * broken connection to a worker, since this job is known to have published nothing.
   */
  static StowageException asDefiniteFailure(StowageException error) {
    return error.state().leavesOutcomeUnknown()
        ? new StowageException(
            SqlState.IO_ERROR, error.getMessage() + "; nothing was published", error)
        : error;
  }

  /** Records the job and waits, unless its key turns out to belong to the job that is returned. */
  private Optional<JobRecord> awaitTurn(AdmissionQueue.Ticket ticket, Consumer<Runnable> timer) {
    Optional<JobRecord> first = ticket.isFarBack() ? jobClient.submitBatched() : jobClient.submit();
    if (first.isEmpty()) {
      jobClient.pool().ifPresent(ticket::keepPool);
      timer.accept(
          () -> monitor.waiting(ticket::describeWait, () -> cancellation.during(ticket::await)));
    }
    return first;
  }

  private AttemptOutcome attempt(OptimizerSettings settings, AdmissionQueue.Ticket ticket) {
    ticket.stepBackIn();
    Optional<JobRecord> first =
        ticket.mayRun() ? Optional.empty() : awaitTurn(ticket, metrics::queueing);
    if (first.isPresent()) {
      return new AttemptOutcome.Recorded(first.get());
    }
    try (SystemTableReadLimiter.Reader reader =
        context.largeReads().newReader(request.jobSettings().user().name())) {
      AttemptOutcome outcome = attempt(settings, ticket, reader);
      conflicts += outcome instanceof AttemptOutcome.WriteConflict ? 1 : 0;
      return outcome;
    }
  }

  private AttemptOutcome attempt(
      OptimizerSettings settings,
      AdmissionQueue.Ticket ticket,
      SystemTableReadLimiter.Reader reader) {
    if (jobClient.isSuspect() && !isolation.await()) {
      return new AttemptOutcome.Recorded(isolation.verdict().orElseThrow());
    }
    var identity =
        new JobIdentity(
            jobClient.token(), jobClient.hasBegun(), !jobClient.hasBegun() || patchesAgain);
    patchesAgain = false;
    Function<Catalog, PlannedStatement> planner =
        lookups ->
            cancellation.polled(
                () ->
                    context.followingMoves(
                        request,
                        named ->
                            context.prepare(
                                named,
                                lookups,
                                input,
                                identity,
                                now,
                                settings,
                                metrics,
                                reader,
                                columns,
                                cancellation::noteNotices)));
    PlannedStatement planned;
    LargePlanRecorder recorder =
        new LargePlanRecorder(jobClient, request.jobSettings().key().isPresent());
    try {
      planned = recorder.during(() -> planner.apply(lookups()));
    } catch (WorkersUnavailableException e) {
      // Record the job before it waits for workers: its key may have an outcome already.
      return new AttemptOutcome.Recorded(jobClient.submit().orElseThrow(() -> e));
    } catch (StowageException e) {
      return new AttemptOutcome.Recorded(recorder.earlierJobOrThrow(e));
    }
    Optional<AttemptOutcome> waited = planned.claim().flatMap(claim -> awaitWriters(claim, ticket));
    if (waited.isPresent()) {
      return waited.get();
    }
    // A claim by maintenance could make a user's job wait. Its operators spill like any others.
    // So do those of a query of system tables, which must itself wait for no job.
    boolean claims = !request.jobSettings().isMaintenance() && isJob();
    JobDemand demand = claims ? planned.demand() : JobDemand.NONE;
    if (!jobClient.hasBegun()
        && demand.isLarge(context.clusterView().topology().up(), context.activity().workerLoad())
        && !ticket.tryRunAsLarge()) {
      return new AttemptOutcome.Requeued();
    }
    String user = request.jobSettings().user().name();
    // Other jobs may wait for a second attempt to commit, so it must not wait for their memory.
    try (MemoryAdmissionController.MemoryClaim memory =
        jobClient.hasBegun()
            ? context.memoryAdmission().claimWithoutWaiting(user, demand)
            : context.memoryAdmission().claim(user, demand)) {
      if (!memory.isGranted()) {
        Optional<JobRecord> first = jobClient.submit();
        if (first.isPresent()) {
          return new AttemptOutcome.Recorded(first.get());
        }
        metrics.queueing(
            () -> monitor.waiting(memory::describeWait, () -> cancellation.during(memory::await)));
      }
      stepAside = () -> leaveToOthers(ticket, memory);
      return planned.isProvisional()
          ? beginAndPlanAgain(planned, planner)
          : begin(planned, begun -> run(planned, begun));
    }
  }

  /**
   * Takes a place among the target's writers. Empty if the job need not wait, and so keeps its
   * plan. A job that others may be waiting for, in the catalog or for its pool, never waits here,
   * and a transaction's or a temporary table has no other writers.
   */
  private Optional<AttemptOutcome> awaitWriters(WriterClaim claim, AdmissionQueue.Ticket ticket) {
    if (place.isPresent()
        || jobClient.mayBeAwaited()
        || (jobClient.hasBegun() && ticket.pool().limitsJobs())
        || jobClient.isSuspect()
        || request.jobSettings().scope().transaction() != 0
        || ObjectNames.isTemporary(claim.target().name())) {
      return Optional.empty();
    }
    WriterQueue.Place own =
        context
            .writers()
            .join(
                jobClient.wantsReceipt()
                    ? new WriterClaim(claim.target(), PinnedInputs.Selector.ALL)
                    : claim);
    place = Optional.of(own);
    if (!own.hasRivals(context.catalog())) {
      return Optional.empty();
    }
    Optional<JobRecord> first = jobClient.submit();
    if (first.isPresent()) {
      return Optional.of(new AttemptOutcome.Recorded(first.get()));
    }
    leavePlaceToOthers(ticket);
    metrics.queueing(
        () ->
            monitor.waiting(
                () -> "earlier jobs that change table " + claim.target().name(),
                () -> cancellation.during(own::await)));
    return Optional.of(new AttemptOutcome.Requeued());
  }

  private void leaveToOthers(
      AdmissionQueue.Ticket ticket, MemoryAdmissionController.MemoryClaim memory) {
    memory.close();
    leavePlaceToOthers(ticket);
  }

  private void leavePlaceToOthers(AdmissionQueue.Ticket ticket) {
    // A job that has begun counts against its pool's limit until it ends.
    if (!jobClient.hasBegun() || !ticket.pool().limitsJobs()) {
      ticket.stepAside();
    }
  }

  /** False for a query of system tables, which has a record only to pin its other tables. */
  private boolean isJob() {
    return StatementRequest.isJob(request.statement());
  }

  private Catalog lookups() {
    return metrics.excludedFromPlanningTime(context.catalogFor(request.jobSettings()));
  }

  /**
   * The rows of system tables are part of a plan, but must be of the moment at which Begin pins the
   * other inputs. The second plan may run if Begin has verified and pinned just what it needs.
   */
  private AttemptOutcome beginAndPlanAgain(
      PlannedStatement provisional, Function<Catalog, PlannedStatement> planner) {
    try (SnapshotCatalog listings =
        SnapshotCatalog.atBegin(lookups(), request.jobSettings().user(), jobClient.token())) {
      return begin(
          provisional,
          begun ->
              planFrom(listings, planner)
                  .filter(planned -> planned.readWriteSet().equals(provisional.readWriteSet()))
                  .map(planned -> run(planned, begun))
                  .orElseGet(
                      () -> new AttemptOutcome.StalePlan(List.copyOf(begun.inputs().keySet()))));
    }
  }

  /** Frees the snapshot before the plan runs. Empty if the catalog has lost it. */
  private static Optional<PlannedStatement> planFrom(
      SnapshotCatalog listings, Function<Catalog, PlannedStatement> planner) {
    try {
      return Optional.of(planner.apply(listings));
    } catch (StowageException e) {
      if (listings.isLost()) {
        return Optional.empty();
      }
      throw e;
    } finally {
      listings.close();
    }
  }

  private AttemptOutcome begin(
      PlannedStatement planned, Function<BeginReply.Begun, AttemptOutcome> then) {
    return switch (jobClient.begin(planned.readWriteSet())) {
      case BeginReply.Begun begun -> then.apply(begun);
      case BeginReply.Deferred(long rewriter) -> {
        stepAside.run();
        monitor.waiting(
            () -> "job %d, which is about to publish the same table".formatted(rewriter),
            () -> {
              cancellation.sleep(DEFERRAL_PAUSE);
              return DEFERRAL_PAUSE;
            });
        yield new AttemptOutcome.Requeued();
      }
      case BeginReply.Stale(List<String> tables) -> new AttemptOutcome.StalePlan(tables);
      case BeginReply.Superseded(JobRecord job) -> new AttemptOutcome.Recorded(job);
    };
  }

  private AttemptOutcome run(PlannedStatement planned, BeginReply.Begun begun) {
    var pinned = new PinnedInputs(begun, context.fileLists());
    Optional<Map<String, TableManifest>> inputs = pinned.list(planned.files());
    if (inputs.isEmpty()) {
      return new AttemptOutcome.StalePlan(List.copyOf(begun.unlisted().keySet()));
    }
    var _ = context.clusterView().topology(begun.topologyVersion());
    if (conflicts >= CONFLICTS_BEFORE_HOLD
        && request.jobSettings().isMaintenance()
        && planned.readWriteSet().purpose().isForUser()) {
      context
          .catalog()
          .call(
              new JobCatalogCommand.HoldWriters(
                  begun.attempt(), LONGEST_HOLD.toMillis(), LONGEST_HOLD.toMillis()));
      scheduling = SchedulingClass.AWAITED_BACKGROUND;
    }
    TempQuota quota = new TempQuota(request.jobSettings().user().name(), begun.maxTempBytes());
    ExecutionEngine engine =
        JobTermsAttemptExecution.engine(
            context.engine(request.jobSettings().engine()), () -> quota, scheduling);
    // Under an unlisted number, the workers do not queue its tasks behind those of jobs.
    AttemptContext attemptContext =
        context.attemptContext(
            poisonDetector.watching(engine, context.clusterView()::topology),
            isJob() ? begun.attempt() : AttemptContext.unlistedAttempt(),
            inputs.get(),
            metrics);
    attemptContext.listFrom(pinned);
    attemptContext.allowMirrorsFor(request.statement(), request.jobSettings().user());
    isolation.begun(begun.attempt());
    jobClient.takeOrphanedAttempt().ifPresent(attemptContext::succeed);
    try {
      AttemptResult result =
          cancellation.polled(() -> cancellation.during(() -> planned.body().run(attemptContext)));
      if (result.change().isPresent()) {
        return new OutputCommitter(
                context, jobClient, attemptContext, metrics, cancellation, stepAside)
            .publish(result.change().get(), QueryResultStreamer.inMemoryRows(result.answer()));
      }
      if (attemptContext.sink().isPresent()) {
        return new OutsidePublisher(context, jobClient)
            .publish(attemptContext, cancellation, metrics::total);
      }
      if (result.answer() instanceof StatementRows.None) {
        return new AttemptOutcome.Recorded(jobClient.finish(metrics.total()));
      }
      poisonDetector.acquit();
      jobClient.endIsolation();
      delivering = true;
      monitor.waitForClient();
      return deliver(result.answer(), attemptContext);
    } catch (FullRunNeeded reason) {
      // Until the third copies of new files are known, no worker may hold all the files of a key.
      patchesAgain =
          reason.isOverByteBound()
              && lacksCopies(attemptContext)
              && lateCopies.pauseUnlessExhausted(cancellation);
      if (!patchesAgain) {
        monitor.log("is computed in full, because " + reason.getMessage());
      }
      metrics.replanned();
      return new AttemptOutcome.Requeued();
    } catch (WorkersUnavailableException e) {
      poisonDetector.endAttempt();
      if (isolation.verdict().isPresent()) {
        return new AttemptOutcome.Recorded(isolation.verdict().get());
      }
      throw e;
    } finally {

      attemptContext
          .sink()
          .ifPresent(sink -> OutsidePublisher.cleanUp(sink::discardPending, cancellation));
      // The catalog dates a report by its attempt, which an unlisted number cannot do.
      if (isJob()) {
        context.replicaReporter().damaged(attemptContext);
      }
      if (!delivering) {
        attemptContext.close();
      }
    }
  }

  private boolean lacksCopies(AttemptContext attemptContext) {
    ClusterTopology topology = context.clusterView().topology();
    return topology.liveMachines(topology.workers().keySet()).size() >= Copyset.COPIES
        && attemptContext.tableFiles().anyMatch(file -> file.readers().size() < Copyset.COPIES);
  }

  private JobRecord end(Supplier<JobRecord> command) {
    try {
      return command.get();
    } catch (CatalogUnreachableException e) {
      onDoubt.run();
      throw e;
    }
  }

  /** The record may be that of an earlier job with the same key, which has been counted already. */
  private void count(JobRecord job) {
    if (job.ended() && jobClient.id().isPresent()) {
      context.activity().local().count(job);
    }
  }

  private void stopWatching() {
    context.cancelledJobs().forget(jobClient);
    context.activity().local().retire(monitor);
  }

  /** The job of a keyed query ends with its rows, if those are few enough to be kept. */
  private AttemptOutcome deliver(StatementRows answer, AttemptContext attemptContext) {
    Optional<KeptRowStream> kept =
        request
            .jobSettings()
            .key()
            .map(_ -> KeptRowStream.ofJob(answer.fields(), context.sourcesOf(request)));
    var rows =
        new QueryResultStreamer(
            request,
            answer,
            attemptContext,
            cancellation,
            context.spools(),
            sent -> delivered(sent, kept.flatMap(own -> own.resultOf(request))));
    return new AttemptOutcome.Delivering(
        () -> {
          kept.ifPresent(own -> own.readAhead(rows, KeptResult.MOST_BYTES_PER_KEY));
          return kept.isPresent() ? kept.get() : rows;
        });
  }

  private Optional<StowageException> failureOf(QueryResultStreamer.DeliveryOutcome sent) {
    return sent.failure().isEmpty() && !sent.isWhole()
        ? request.jobSettings().key().map(JobLifecycle::unreadRowsOf)
        : sent.failure();
  }

  /**
   * A refusal frees the key, under which the rows could otherwise never be had. But a batch may go
   * on by the rows that it has read, and then its repeat must not get others.
   */
  private static StowageException unreadRowsOf(String key) {
    return BatchQueryKey.matches(key)
        ? new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "this query of a batch was read only in part, and its rows were too many to keep for a repeat; give it a LIMIT, or send it before SET job_key")
        : new StowageException(
            SqlState.INSUFFICIENT_RESOURCES,
            "the rows were not read to their end, and were too many to keep; the query may be sent again under its key");
  }

  private void delivered(QueryResultStreamer.DeliveryOutcome sent, Optional<KeptResult> result) {
    if (!sent.isWhole() && context.catalog().isSilent()) {
      // Otherwise each open cursor of a session would wait out the outage in turn.
      stopWatching();
      onDoubt.run();
      return;
    }
    JobMetrics jobMetrics = metrics.total(sent.rows(), sent.bytes());
    JobRecord job;
    try {
      job =
          end(
              () ->
                  failureOf(sent)
                      .map(error -> jobClient.abort(error, jobMetrics))
                      .orElseGet(() -> jobClient.finish(jobMetrics, result)));
    } finally {
      stopWatching();
    }
    count(job);
    if (result.isPresent() && sent.isWhole() && job.state() != JobState.DONE) {
      // None has been sent yet, and a repeat would get other rows.
      throw job.failure()
          .map(JobFailure::toException)
          .orElseGet(
              () ->
                  new StowageException(
                      SqlState.STATEMENT_COMPLETION_UNKNOWN,
                      "job %d was taken over before its rows were kept; send it again under the same key"
                          .formatted(job.id())));
    }
    // The rows are right even if the job was taken over while they were sent.
    job.failure()
        .filter(failure -> failure.state() == SqlState.QUERY_CANCELED)
        .ifPresent(
            failure -> {
              throw failure.toException();
            });
  }
}
