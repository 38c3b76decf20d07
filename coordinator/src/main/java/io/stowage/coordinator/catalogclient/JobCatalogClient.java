package io.stowage.coordinator.catalogclient;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CommitSender;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Sends one job's commands to the catalog: Submit, Begin, Commit, Finish and Abort. The first
 * command that is sent also submits the job, which saves a log entry for a job that never had to
 * queue.
 */
public final class JobCatalogClient {
  private static final int MOST_INCARNATIONS = 3;
  private static final Duration ISOLATION_POLL_INTERVAL = Duration.ofMillis(500);

  private final Catalog catalog;
  private final CommitSender commits;
  private final BatchedJobRequests batchedRequests;
  private final RetryingClusterView clusterView;
  private JobSubmission submission;
  private CoordinatorId owner;
  private volatile OptionalLong id = OptionalLong.empty();
  private volatile OptionalLong firstUnderKey = OptionalLong.empty();
  private Optional<KeyHolder> holder = Optional.empty();
  private Optional<String> pool = Optional.empty();
  private long submittedAt;
  private boolean sent;
  private int turn;
  private boolean suspect;
  private Optional<JobAttempt> orphaned = Optional.empty();
  private volatile boolean isolated;

  /** See {@link io.stowage.catalog.job.JobCrashHistory#isolations}. */
  private volatile int isolations;

  /** The publication that may have been started, until it is known what became of it. */
  private volatile Optional<JobCatalogCommand.StartPublishing> unsettled = Optional.empty();

  public JobCatalogClient(
      JobSubmission submission,
      Catalog catalog,
      BatchedJobRequests batchedRequests,
      RetryingClusterView clusterView) {
    this.catalog = catalog;
    this.commits = new CommitSender(catalog);
    this.batchedRequests = batchedRequests;
    this.clusterView = clusterView;
    this.submission = submission;
    this.owner = submission.coordinator();
  }

  /** Continues a job that this coordinator has taken over from a dead one. */
  public void adopt(JobRecord job) {
    owner = job.owner();
    submittedAt = job.submittedAt();
    id = OptionalLong.of(job.id());
    pool = Optional.of(job.submission().pool());
    sent = true;
    orphaned = job.attempt();
    suspect = job.crashHistory().needsIsolation();
    isolations = job.crashHistory().isolations();
    turn = job.attempt().map(latest -> latest.turn() + 1).orElse(0);
    unsettled =
        job.publication()
            .map(
                started ->
                    new JobCatalogCommand.StartPublishing(
                        job.id(), owner, job.attempt().orElseThrow().number(), started));
  }

  /** The job's pool, known once the job is recorded. */
  public Optional<String> pool() {
    return pool;
  }

  /** The job's id, known once the job is recorded. Safe to call from any thread. */
  public OptionalLong id() {
    return id;
  }

  /**
   * The id of the job whose outcome the client gets: this one's, or that of an earlier job with its
   * key.
   */
  public OptionalLong answeringId() {
    return id.isPresent() ? id : firstUnderKey;
  }

  /** The earlier job that has this one's key, as it was found, whether or not this repeats it. */
  public Optional<KeyHolder> holderOfKey() {
    return holder;
  }

  /** See {@link JobSubmission#token}. */
  public String token() {
    return submission.token();
  }

  /** Whether the catalog may know of the job. */
  public boolean wasSent() {
    return sent;
  }

  /** Whether this coordinator, or one before it, has tried to begin the job. */
  public boolean hasBegun() {
    return turn > 0;
  }

  /** Whether it may have begun a second attempt, for which younger writers of its table wait. */
  public boolean mayBeAwaited() {
    return turn > 1;
  }

  /** Whether an older job that writes the same table has not ended. It will win against this. */
  public boolean isBehindOlderWriter() {
    return id.stream()
        .boxed()
        .flatMap(own -> catalog.call(new CatalogQuery.ReadJob(own)).stream())
        .anyMatch(
            job -> job.target().filter(table -> hasWriterBefore(job.id(), table)).isPresent());
  }

  private boolean hasWriterBefore(long job, String table) {
    var older =
        new JobFilter(
            new JobFilter.Range(Long.MIN_VALUE, job - 1),
            JobFilter.Range.ALL,
            List.of(),
            List.of(),
            List.of(table),
            List.of(JobState.QUEUED, JobState.RUNNING));
    return catalog
        .call(new CatalogQuery.ListJobs(older, true, false, CatalogQuery.MAX_PAGE))
        .stream()
        .anyMatch(older::accepts);
  }

  /**
   * What the job may have started to publish outside the cluster, with an outcome not yet known.
   */
  public Optional<Publication> unsettledPublication() {
    return unsettled.map(JobCatalogCommand.StartPublishing::publication);
  }

  /** From now on, no failure of the job may claim that nothing was published. */
  public void intendToPublish(long attempt, Publication publication) {
    unsettled =
        Optional.of(
            new JobCatalogCommand.StartPublishing(id.orElseThrow(), owner, attempt, publication));
  }

  /** The catalog learns of it with the next {@link #askToPublish}. */
  public void noteOutputAppeared() {
    JobCatalogCommand.StartPublishing started = unsettled.orElseThrow();
    intendToPublish(started.attempt(), started.publication().onceAppeared());
  }

  public void noteNothingPublished() {
    unsettled = Optional.empty();
  }

  /** Whether a job may go on with its publication. */
  public sealed interface PublishingPermission {
    record Granted() implements PublishingPermission {}

    /** Another job is publishing at the same URL. */
    record Busy() implements PublishingPermission {}

    /** The job has ended, or is another coordinator's. */
    record Fenced(JobRecord job) implements PublishingPermission {}
  }

  /**
   * Records the intended publication, unless it is recorded. It throws if the user lacks the right.
   */
  public PublishingPermission askToPublish() {
    JobCatalogCommand.StartPublishing command = unsettled.orElseThrow();

    JobRecord job = catalog.call(command);
    if (job.ended() || !job.owner().equals(owner)) {
      return new PublishingPermission.Fenced(job);
    }
    return job.publication().isPresent()
        ? new PublishingPermission.Granted()
        : new PublishingPermission.Busy();
  }

  /**
   * Records the job, if it is not recorded yet. If the job must not run, because it has ended or an
   * earlier job has its key, returns the job whose outcome the client gets.
   */
  public Optional<JobRecord> submit() {
    return submit(catalog::call);
  }

  /** Like {@link #submit()}, but waits briefly to share a log entry with other jobs. */
  public Optional<JobRecord> submitBatched() {
    return submit(batchedRequests::record);
  }

  private Optional<JobRecord> submit(Function<JobCatalogCommand.NewJob, SubmitReply> route) {
    return id.isPresent()
        ? Optional.empty()
        : jobWithOutcome(send(own -> new JobCatalogCommand.Submit(own, Optional.empty()), route));
  }

  /** Begins an attempt. This takes one log entry, even for a job that was not yet recorded. */
  public BeginReply begin(JobReadWriteSet readWriteSet) {

    if (sent) {
      return submit()
          .<BeginReply>map(BeginReply.Superseded::new)
          .orElseGet(
              () ->
                  catalog.call(
                      new JobCatalogCommand.Begin(id.orElseThrow(), owner, turn++, readWriteSet)));
    }
    turn++;
    SubmitReply reply =
        send(own -> new JobCatalogCommand.Submit(own, Optional.of(readWriteSet)), catalog::call);
    return jobWithOutcome(reply)
        .<BeginReply>map(BeginReply.Superseded::new)
        .orElseGet(() -> ((SubmitReply.Recorded) reply).beginReply().orElseThrow());
  }

  /** Lets the next suspect run, if this job was the one. */
  public void endIsolation() {
    if (isolated) {
      catalog.call(
          new JobCatalogCommand.EndIsolation(id.orElseThrow(), owner, Optional.of(isolations)));
      isolated = false;
    }
  }

  /** The time since the job was recorded, by the catalog's clock alone. */
  public Duration age() {
    return id.isEmpty()
        ? Duration.ZERO
        : Duration.ofMillis(catalog.call(new JobCatalogCommand.MeasureJobAge(id.orElseThrow())));
  }

  /** Whether the job was taken over after so many crashes that it may run only in isolation. */
  public boolean isSuspect() {
    return suspect;
  }

  public boolean isIsolated() {
    return isolated;
  }

  /**
   * Waits until this job is the only one suspected of causing crashes that may run. Returns the job
   * if it has ended or been taken over meanwhile.
   */
  public Optional<JobRecord> awaitIsolation(StatementCancellation cancellation) {
    while (!isolated) {
      JobRecord job =
          catalog.call(
              new JobCatalogCommand.Isolate(
                  id.orElseThrow(), owner, Optional.empty(), Optional.of(isolations)));
      if (job.ended() || !job.owner().equals(owner)) {
        return Optional.of(job);
      }
      isolations = job.crashHistory().isolations();
      isolated = job.crashHistory().isolated();
      if (!isolated) {
        cancellation.sleep(ISOLATION_POLL_INTERVAL);
      }
    }
    return Optional.empty();
  }

  /**
   * Reports a crash in isolation. If that was the job's last try, {@link #awaitIsolation} next
   * finds it failed.
   */
  public void reportCrash(long attempt) {
    catalog.call(
        new JobCatalogCommand.ReportCrash(id.orElseThrow(), attempt, Optional.of(isolations)));
    isolated = false;
  }

  /** Records and carries out an access command, such as GRANT, in one log entry. */
  public JobRecord runAccessCommand(AccessCommand accessCommand, NameResolution names) {
    return jobWithOutcome(
            send(
                own -> new JobCatalogCommand.RunAccessCommand(own, accessCommand, names),
                catalog::call))
        .orElseThrow();
  }

  /** Likewise for a schema command, such as CREATE VIEW or COMMIT. */
  public JobRecord runSchemaCommand(SchemaCommand command, NameResolution names) {
    return jobWithOutcome(
            send(own -> new JobCatalogCommand.RunSchemaCommand(own, command, names), catalog::call))
        .orElseThrow();
  }

  /** {@code newcomers} and {@code dependency} are as in {@link JobCatalogCommand.Commit}. */
  public CommitReply commit(
      long attempt,
      TableChange change,
      Map<WorkerId, Long> newcomers,
      JobMetrics jobMetrics,
      Optional<SubpartitionDependency> dependency) {
    return commits.send(
        new JobCatalogCommand.Commit(
            id.orElseThrow(), attempt, change, newcomers, jobMetrics, dependency));
  }

  public JobRecord finish(JobMetrics jobMetrics) {
    return finish(jobMetrics, Optional.empty());
  }

  public JobRecord finish(JobMetrics jobMetrics, Optional<KeptResult> result) {
    return catalog.call(
        new JobCatalogCommand.Finish(
            id.orElseThrow(), owner, jobMetrics, result, Optional.empty()));
  }

  public boolean wantsReceipt() {
    return ReceiptRequest.of(submission).isPresent();
  }

  /** {@code state} is as in {@link JobCatalogCommand.Finish#exported}. */
  public JobRecord finishExport(JobMetrics jobMetrics, Optional<String> state) {
    return catalog.call(
        new JobCatalogCommand.Finish(id.orElseThrow(), owner, jobMetrics, Optional.empty(), state));
  }

  /**
   * Ends the job, unless it has an outcome already. Returns the job whose outcome the client gets.
   */
  public JobRecord abort(StowageException reason, JobMetrics jobMetrics) {
    JobFailure failure = JobFailure.of(reason);
    JobState state = JobState.after(reason.state());
    return unsettled.isPresent()
        ? abort(state.withOutputInDoubt(), failure.withOutputInDoubt(), jobMetrics)
        : abort(state, failure, jobMetrics);
  }

  private JobRecord abort(JobState state, JobFailure failure, JobMetrics jobMetrics) {
    if (state == JobState.REFUSED && !sent) {
      return jobWithOutcome(
              send(own -> new JobCatalogCommand.Refuse(own, failure), batchedRequests::record))
          .orElseThrow();
    }
    if (!sent && jobMetrics.equals(JobMetrics.NONE)) {
      return jobWithOutcome(
              send(own -> new JobCatalogCommand.RecordFailure(own, failure), catalog::call))
          .orElseThrow();
    }
    return submit()
        .orElseGet(
            () ->
                catalog.call(
                    new JobCatalogCommand.Abort(
                        id.orElseThrow(), Optional.of(owner), state, failure, jobMetrics)));
  }

  /**
   * Waits for a job that runs elsewhere, for as long as the client stays. Cancelling the wait
   * cancels that job.
   */
  public JobRecord await(JobRecord job, StatementCancellation cancellation) {
    if (id.equals(OptionalLong.of(job.id())) && job.submittedAt() != submittedAt) {
      throw new StowageException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "job %d has ended, but a restore has replaced its record, so its outcome is unknown"
              .formatted(job.id()));
    }
    try {
      return job.ended() ? job : batchedRequests.awaitEnd(job.id(), cancellation);
    } catch (StowageException e) {
      if (e.state() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      JobRecord latest =
          catalog.call(
              new JobCatalogCommand.Abort(
                  job.id(),
                  Optional.empty(),
                  JobState.CANCELLED,
                  JobFailure.of(e),
                  JobMetrics.NONE));
      if (!latest.ended()) {
        throw new CatalogUnreachableException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "job %d is publishing, and can no longer be cancelled".formatted(job.id()));
      }
      return latest;
    }
  }

  private SubmitReply send(
      Function<JobSubmission, JobCatalogCommand.NewJob> command,
      Function<JobCatalogCommand.NewJob, SubmitReply> route) {
    sent = true;
    SubmitReply reply = route.apply(command.apply(submission));
    for (int tries = 1;
        reply instanceof SubmitReply.CoordinatorFenced && tries < MOST_INCARNATIONS;
        tries++) {
      owner = clusterView.successor();
      submission = submission.through(owner);
      reply = route.apply(command.apply(submission));
    }
    return reply;
  }

  private Optional<JobRecord> jobWithOutcome(SubmitReply reply) {
    return switch (reply) {
      case SubmitReply.Recorded(JobRecord job, Optional<BeginReply> _) -> {
        submittedAt = job.submittedAt();
        id = OptionalLong.of(job.id());
        pool = Optional.of(job.submission().pool());
        yield Optional.of(job).filter(JobRecord::ended);
      }
      case SubmitReply.Repeated(JobRecord first, SubmissionFingerprint earlier) -> {
        holder = Optional.of(new KeyHolder(first, earlier));
        new RepeatCheck(submission.key().orElseThrow(), holder.get())
            .require(submission.fingerprint());
        firstUnderKey = OptionalLong.of(first.id());
        yield Optional.of(first);
      }
      case SubmitReply.RolledBack(JobFailure error) -> throw error.toException();
      case SubmitReply.CoordinatorFenced _ ->
          throw new CatalogUnreachableException(
              SqlState.ADMIN_SHUTDOWN, "the cluster keeps declaring this coordinator dead");
    };
  }

  /** The attempt that was running when the job was taken over. Only the first call returns it. */
  public Optional<JobAttempt> takeOrphanedAttempt() {
    Optional<JobAttempt> taken = orphaned;
    orphaned = Optional.empty();
    return taken;
  }
}
