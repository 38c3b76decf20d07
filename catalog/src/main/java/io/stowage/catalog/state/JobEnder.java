package io.stowage.catalog.state;

import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.replay.UnrecordedPublications;
import io.stowage.catalog.replay.VersionFiveKeys;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.TableHistory;
import io.stowage.catalog.schema.TransactionCommitter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.SqlState;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Records the outcomes of jobs, and frees what they held. */
final class JobEnder {
  private final NodeRegistry nodes;
  private final TableHistory history;
  private final JobRecordStore jobStore;
  private final WorkspaceRegistry workspaces;
  private final AttemptRegistry attempts;
  private final VersionFiveKeys oldKeys;
  private final NightRecorder nights;

  JobEnder(CatalogStores stores, AttemptRegistry attempts) {
    nodes = stores.nodes();
    history = stores.objects().history();
    jobStore = stores.jobStore();
    workspaces = stores.workspaces();
    this.attempts = attempts;
    nights = stores.nights();
    oldKeys = new VersionFiveKeys(workspaces, jobStore);
  }

  /** Ends the job, unless it has ended already. */
  JobRecord end(
      JobRecord job,
      JobState state,
      Optional<JobFailure> failure,
      JobMetrics metrics,
      CatalogTime now) {
    if (job.ended()) {
      return job;
    }
    if (state == JobState.FAILED && failsWithLostTransaction(job.submission(), failure)) {
      return end(job, JobState.REFUSED, Optional.of(JobFailure.LOST_TRANSACTION), metrics, now);
    }
    history.settle(job.id(), now);
    job.liveAttempt().ifPresent(attempts::close);
    if (state == JobState.DONE && job.target().isPresent() && !job.submission().writesOutside()) {
      noteIfPrivate(job);
    }
    JobRecord receipted =
        state == JobState.DONE && job.receipt().isPresent()
            ? new ReceiptWriter(workspaces.namespaceOf(job.submission())).published(job)
            : job;
    JobRecord settled = receipted.endedWith(new JobOutcome(state, now.millis(), failure, metrics));
    nights.noteEnded(settled, now);
    JobRecord ended = jobStore.end(settled, now);
    if (state == JobState.DONE) {
      oldKeys.noteDone(job.submission());
      keepResults(job, job.submission().fingerprint().replies().results(), now);
    } else {
      job.attempt()
          .flatMap(JobAttempt::target)
          .filter(StorageKeys::isPrivate)
          .ifPresent(target -> releaseTarget(job, target));
    }
    return ended;
  }

  /**
   * Ends the unfinished jobs that pass a test so that their keys are free again, and says whether
   * all of them have ended.
   */
  boolean cancelAll(Predicate<JobRecord> which, JobFailure reason, CatalogTime now) {
    return jobStore.unfinished().stream().filter(which).toList().stream()
        .map(job -> endFromAfar(job, JobState.REFUSED, reason, JobMetrics.NONE, now))
        .toList()
        .stream()
        .allMatch(JobRecord::ended);
  }

  /** Ends a job for anyone but its owner, unless it is publishing outside the cluster. */
  JobRecord endFromAfar(
      JobRecord job, JobState state, JobFailure failure, JobMetrics metrics, CatalogTime now) {
    return job.publication().isPresent() ? job : endUnwitnessed(job, state, failure, metrics, now);
  }

  /**
   * Where publications are not recorded, only the coordinator that ran all of a job's attempts
   * knows whether it has published. This ends a job for any other.
   */
  JobRecord endUnwitnessed(
      JobRecord job, JobState state, JobFailure failure, JobMetrics metrics, CatalogTime now) {
    return hasBegunToWriteOutside(job) && !nodes.recordsPublicationsOf(job.id())
        ? end(
            job,
            state.withOutputInDoubt(),
            Optional.of(UnrecordedPublications.inDoubt(failure)),
            metrics,
            now)
        : end(job, state, Optional.of(failure), metrics, now);
  }

  private static boolean hasBegunToWriteOutside(JobRecord job) {
    return job.submission().writesOutside() && job.attempt().isPresent();
  }

  /** The newest unfinished job that has begun to write outside the cluster, or zero. */
  long lastOutsideWriter() {
    return jobStore.unfinished().stream()
        .filter(JobEnder::hasBegunToWriteOutside)
        .mapToLong(JobRecord::id)
        .max()
        .orElse(0);
  }

  void keepResults(JobRecord job, List<KeptResult> results, CatalogTime now) {
    jobStore.keepResults(job, results, workspaces.memory().capacity(), now);
  }

  /** A keyed part of a transaction, such as a COPY to a URL, must be sent again with the whole. */
  private boolean failsWithLostTransaction(JobSubmission job, Optional<JobFailure> failure) {
    return job.key().isPresent()
        && job.transaction().isPresent()
        && failure.filter(error -> error.state() == SqlState.SERIALIZATION_FAILURE).isPresent()
        && nodes.clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION
        && new TransactionCommitter(workspaces.namespaceOf(job)).isLost();
  }

  /** The transaction of a failed write may go on from a savepoint, as if that had never begun. */
  private void releaseTarget(JobRecord failed, String target) {
    if (jobStore.unfinished().stream()
        .flatMap(other -> other.liveAttempt().flatMap(JobAttempt::target).stream())
        .noneMatch(target::equals)) {
      workspaces.namespaceOf(failed.submission()).releaseIfUnchanged(StorageKeys.nameOf(target));
    }
  }

  void noteIfPrivate(JobRecord write) {
    write
        .submission()
        .transaction()
        .filter(_ -> nodes.clusterVersion() >= SoftwareRelease.KEY_OUTCOMES_VERSION)
        .filter(_ -> !new TransactionCommitter(workspaces.namespaceOf(write.submission())).isLost())
        .ifPresent(transaction -> jobStore.privateWrites().add(write.id(), transaction));
  }
}
