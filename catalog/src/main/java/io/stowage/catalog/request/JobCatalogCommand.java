package io.stowage.catalog.request;

import io.stowage.catalog.job.ChangedFiles;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.SubpartitionDependency;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.ClaimReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The commands that take a job from its submission to its outcome. */
public sealed interface JobCatalogCommand<R> extends CatalogCommand<R> {
  /**
   * A command that tells the catalog of a new job. If the job has a key, this also claims that key
   * as {@link ClaimKey} does, and records nothing if the key has a job already.
   */
  sealed interface NewJob extends JobCatalogCommand<SubmitReply> {
    JobSubmission submission();
  }

  /**
   * Records a job.
   *
   * @param readWriteSet if present, also begins the job, as turn 0, in the same log entry
   */
  record Submit(JobSubmission submission, Optional<JobReadWriteSet> readWriteSet)
      implements NewJob {}

  /** Records a job as refused, in one log entry, unless its key already has a job. */
  record Refuse(JobSubmission submission, JobFailure reason) implements NewJob {}

  /** Likewise as failed or cancelled, so that no other sending finds its key's job unfinished. */
  record RecordFailure(JobSubmission submission, JobFailure failure) implements NewJob {}

  /**
   * Records a job, executes its access command and ends it as done or failed, all in one log entry.
   */
  record RunAccessCommand(
      JobSubmission submission, AccessCommand accessCommand, NameResolution names)
      implements NewJob {
    public RunAccessCommand(JobSubmission submission, AccessCommand accessCommand) {
      this(submission, accessCommand, NameResolution.PUBLIC);
    }
  }

  /**
   * Likewise for a schema command. A COMMIT is rejected with INSUFFICIENT_RESOURCES, and may be
   * sent again, while a file that the transaction wrote is on fewer than two live machines.
   */
  record RunSchemaCommand(
      JobSubmission submission, SchemaCommand schemaCommand, NameResolution names)
      implements NewJob {
    public RunSchemaCommand(JobSubmission submission, SchemaCommand schemaCommand) {
      this(submission, schemaCommand, NameResolution.PUBLIC);
    }
  }

  /**
   * Many new jobs in one log entry. Each gets the reply that it would get by itself, or none if it
   * would be rejected.
   */
  record NewJobBatch(List<NewJob> jobs) implements JobCatalogCommand<List<Optional<SubmitReply>>> {}

  /**
   * Verifies a plan's assumptions, pins its inputs together, and fences the job's earlier attempts.
   *
   * @param turn higher than in any other Begin that this owner sent for the job
   */
  record Begin(long job, CoordinatorId owner, int turn, JobReadWriteSet readWriteSet)
      implements JobCatalogCommand<BeginReply> {}

  /**
   * Publishes a change and marks the job done, in one step.
   *
   * <p>A holder counts if it serves in an incarnation that is older than the attempt, because then
   * no other incarnation of it can have confirmed the file.
   *
   * @param newcomers holders that registered during the attempt, each with the incarnation that
   *     confirmed all the copies listed for it
   * @param dependency if absent, a change that needs its target's rows needs all of them unchanged
   */
  record Commit(
      long job,
      long attempt,
      TableChange change,
      Map<WorkerId, Long> newcomers,
      JobMetrics metrics,
      Optional<SubpartitionDependency> dependency)
      implements JobCatalogCommand<CommitReply> {
    public Commit(
        long job,
        long attempt,
        TableChange change,
        Map<WorkerId, Long> newcomers,
        JobMetrics metrics) {
      this(job, attempt, change, newcomers, metrics, Optional.empty());
    }

    public Commit with(TableChange other) {
      return new Commit(job, attempt, other, newcomers, metrics, dependency);
    }
  }

  /**
   * Keeps one page of the files of a live attempt's commit. Replies whether it did.
   *
   * @param round higher for each new set of pages, which replaces the one before
   */
  record StageFiles(long attempt, int round, int page, ChangedFiles files)
      implements JobCatalogCommand<Boolean> {}

  /** A commit whose files are those of so many pages of this round. */
  record CommitStaged(Commit commit, int round, int pages)
      implements JobCatalogCommand<CommitReply> {}

  /**
   * Lets an attempt publish outside the cluster. It is fenced as Commit is, and checks the user's
   * rights. From then on nobody but the job's owner can end the job, which that one does, or begins
   * again, only when it knows what became of the publication. Sent again, also by a new owner, it
   * shows who owns the job now, and changes nothing but to record {@link Publication#onceAppeared}.
   *
   * <p>Replies with the job. That has no publication yet if another job is publishing at the URL.
   */
  record StartPublishing(long job, CoordinatorId owner, long attempt, Publication publication)
      implements JobCatalogCommand<JobRecord> {}

  /**
   * Marks as done a job that changes nothing, unless it has ended or has another owner. Answers
   * with the job in its resulting state.
   *
   * @param result the rows of a keyed query, to be kept with its key
   * @param exported the state in which a COPY has left its target, for its receipt
   */
  record Finish(
      long job,
      CoordinatorId owner,
      JobMetrics metrics,
      Optional<KeptResult> result,
      Optional<String> exported)
      implements JobCatalogCommand<JobRecord> {
    public Finish(long job, CoordinatorId owner, JobMetrics metrics) {
      this(job, owner, metrics, Optional.empty(), Optional.empty());
    }
  }

  /**
   * Ends a job, unless a Commit or another ending came first. Replies with the job in its resulting
   * state, which may be done.
   *
   * @param owner if present, nothing happens unless the job is still this coordinator's
   * @param state failed, cancelled or refused. A refused job's key may be used again.
   */
  record Abort(
      long job,
      Optional<CoordinatorId> owner,
      JobState state,
      JobFailure failure,
      JobMetrics metrics)
      implements JobCatalogCommand<JobRecord> {}

  /**
   * Transfers up to {@code limit} unfinished jobs of dead coordinators to a new owner, and fences
   * their attempts. A job that was on its last try in isolation is failed instead. Replies with all
   * the unfinished jobs that the new owner has taken over, now or before.
   */
  record TakeOver(CoordinatorId newOwner, int limit)
      implements JobCatalogCommand<List<JobRecord>> {}

  /**
   * Makes a job the only suspect job that may run (see {@code JobCrashHistory}), unless another is
   * running or it must wait. It stays isolated until that is ended, or a node dies under it.
   * Replies with the job's resulting state.
   *
   * @param turn only in logs before cluster version 8: that of the attempt which was to follow.
   *     Once that had begun, this was a late copy.
   * @param isolations how many the job has had. With any other number this is a late copy, whose
   *     isolation nobody would end. It tells late copies of the next two commands likewise.
   */
  record Isolate(
      long job, CoordinatorId owner, Optional<Integer> turn, Optional<Integer> isolations)
      implements JobCatalogCommand<JobRecord> {}

  /**
   * Says that a worker died under an attempt that ran in isolation. That ends the isolation, or on
   * the last try the job. Replies with the job in its resulting state.
   */
  record ReportCrash(long job, long attempt, Optional<Integer> isolations)
      implements JobCatalogCommand<JobRecord> {}

  /** Lets the next suspect run, since the work that this job was suspected for has succeeded. */
  record EndIsolation(long job, CoordinatorId owner, Optional<Integer> isolations)
      implements JobCatalogCommand<JobRecord> {}

  /** Extends the {@code WriterHold} of an attempt. Replies whether that is still live. */
  record HoldWriters(long attempt, long commitsMs, long transactionsMs)
      implements JobCatalogCommand<Boolean> {}

  /**
   * Replies with the milliseconds that have surely passed since a job was recorded. It changes
   * nothing, but only a command has a time.
   */
  record MeasureJobAge(long job) implements JobCatalogCommand<Long> {}

  /**
   * Claims a key for a transaction, before its work starts. Every other open transaction under the
   * key is rolled back. Then this replies with the key's job if there is one, and otherwise opens a
   * workspace under the sending's token.
   *
   * <p>A sending that is part of an open transaction keeps that one's workspace.
   *
   * @param error one that the client is about to be told, and from which the transaction may
   *     recover. It becomes the key's outcome unless the transaction claims the key again without
   *     it.
   */
  record ClaimKey(JobSubmission sending, Optional<JobFailure> error)
      implements JobCatalogCommand<ClaimReply> {}

  /**
   * Finds the job that has a user's key. It is a command because a key expires by the catalog's
   * time, which only commands are given, and because the audit records the rows that it hands out.
   */
  record FindKeyHolder(UserIdentity user, String key)
      implements JobCatalogCommand<Optional<KeyHolder>> {}

  /** Only in the logs of cluster version 5. */
  record WatchKey(long transaction, UserIdentity user, String key)
      implements JobCatalogCommand<Boolean> {}

  /** Likewise. */
  record HoldFailure(long transaction, Optional<HeldFailure> failure)
      implements JobCatalogCommand<Boolean> {}
}
