package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.WriterHold;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.replay.VersionFiveKeys;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.SessionScope;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/**
 * Applies the job commands, from Submit to Commit or Abort. Every check comes before the first
 * change, so a rejected command changes nothing.
 */
final class JobCommandProcessor {
  private final AttemptCommitter committer;
  private final JobIntake intake;
  private final JobRecordStore jobStore;
  private final AccessControl accessControl;
  private final WorkspaceRegistry workspaces;
  private final AuditRecorder audit;
  private final StagedFileStore stagedFiles;
  private final AttemptRegistry attempts;
  private final JobEnder ender;
  private final NodeRegistry nodes;
  private final AttemptStarter starter;
  private final JobTakeovers takeovers;
  private final VersionFiveKeys oldKeys;
  private final NightRecorder nights;

  JobCommandProcessor(
      CatalogStores stores,
      AttemptRegistry attempts,
      JobEnder ender,
      AttemptStarter starter,
      JobTakeovers takeovers) {
    jobStore = stores.jobStore();
    nodes = stores.nodes();
    accessControl = stores.accessControl();
    workspaces = stores.workspaces();
    audit = stores.audit();
    stagedFiles = stores.stagedFiles();
    this.attempts = attempts;
    this.ender = ender;
    this.starter = starter;
    this.takeovers = takeovers;
    nights = stores.nights();
    oldKeys = new VersionFiveKeys(workspaces, jobStore);
    committer = new AttemptCommitter(stores, ender);
    intake = new JobIntake(stores, ender, starter, committer);
  }

  Object apply(JobCatalogCommand<?> command, CatalogTime now) {
    return switch (command) {
      case JobCatalogCommand.NewJob newJob -> intake.addJob(newJob, now);
      case JobCatalogCommand.NewJobBatch(List<JobCatalogCommand.NewJob> arrivals) ->
          arrivals.stream().map(newJob -> intake.addJobOfBatch(newJob, now)).toList();
      case JobCatalogCommand.Begin begin -> starter.begin(begin, now);
      case JobCatalogCommand.Commit commit -> committer.commit(commit, now);
      case JobCatalogCommand.StartPublishing start -> startPublishing(start, now);
      case JobCatalogCommand.StageFiles page ->
          attempts.liveAttempts().containsKey(page.attempt())
              && stagedFiles.add(page, workspaces.memory().capacity());
      // An attempt that has ended has no pages, and its answer needs none.
      case JobCatalogCommand.CommitStaged staged ->
          committer.commit(
              attempts.liveAttempts().containsKey(staged.commit().attempt())
                  ? stagedFiles.assemble(staged)
                  : staged.commit(),
              now);
      case JobCatalogCommand.Finish finish -> finish(finish, now);
      case JobCatalogCommand.Abort abort -> abort(abort, now);
      case JobCatalogCommand.TakeOver takeOver -> takeovers.takeOver(takeOver, now);
      case JobCatalogCommand.Isolate isolate -> takeovers.isolate(isolate, now);
      case JobCatalogCommand.EndIsolation end -> takeovers.endIsolation(end);
      case JobCatalogCommand.HoldWriters hold -> holdWriters(hold, now);
      case JobCatalogCommand.MeasureJobAge(long job) ->
          Math.max(0, now.earliest() - jobStore.get(job).submittedAt());
      case JobCatalogCommand.ReportCrash crash -> takeovers.reportCrash(crash, now);
      case JobCatalogCommand.FindKeyHolder(UserIdentity user, String key) ->
          findKeyHolder(user, key, now);
      case JobCatalogCommand.ClaimKey claim -> intake.claim(claim, now);
      case JobCatalogCommand.WatchKey watch -> oldKeys.watch(watch, now);
      case JobCatalogCommand.HoldFailure hold ->
          workspaces.holdFailure(hold.transaction(), hold.failure());
    };
  }

  private Optional<KeyHolder> findKeyHolder(UserIdentity user, String key, CatalogTime now) {
    Namespace names = workspaces.namespaceOf(SessionScope.NONE);
    Optional<KeyHolder> found =
        jobStore
            .holderOf(user, key, now)
            .map(holder -> jobStore.withResults(holder, names.objects()));
    found.ifPresent(holder -> audit.noteRepeat(user, holder, names, now));
    return found;
  }

  private boolean holdWriters(JobCatalogCommand.HoldWriters command, CatalogTime now) {
    for (JobRecord job : jobStore.unfinished()) {
      Optional<JobAttempt> live = job.liveAttempt().filter(it -> it.number() == command.attempt());
      if (live.isPresent()) {
        WriterHold hold =
            live.get()
                .hold()
                .orElse(WriterHold.NONE)
                .extended(command.commitsMs(), command.transactionsMs(), now.millis());
        jobStore.update(job.withAttempt(live.get().withHold(hold)));
        return true;
      }
    }
    return false;
  }

  private JobRecord startPublishing(JobCatalogCommand.StartPublishing command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    Publication publication = command.publication();
    if (job.ended() || !job.owner().equals(command.owner())) {
      return job;
    }
    if (job.publication().isPresent()) {
      Publication recorded = job.publication().get();
      if (!publication.equals(recorded) && publication.equals(recorded.onceAppeared())) {
        jobStore.update(job.publishing(publication));
      }
    } else if (job.liveAttempt().filter(live -> live.number() == command.attempt()).isPresent()) {
      List<UsableLocation> usable = accessControl.locationsOf(job.submission().principal());
      UsableLocation.requireWritable(usable, publication.location(), publication.url());
      if (jobStore.unfinished().stream()
          .flatMap(other -> other.publication().stream())
          .noneMatch(other -> other.url().equals(publication.url()))) {
        JobRecord started = job.publishing(publication);
        jobStore.update(
            nodes.clusterVersion() >= SoftwareRelease.RECORDED_EXPORTS_VERSION
                ? new ReceiptWriter(workspaces.namespaceOf(job.submission())).exporting(started)
                : started);
        nights.noteExporting(jobStore.get(job.id()));
        audit.noteExport(job, publication, now);
      }
    }
    return jobStore.get(job.id());
  }

  private JobRecord finish(JobCatalogCommand.Finish command, CatalogTime now) {
    JobRecord job = jobStore.get(command.job());
    if (job.ended() || !job.owner().equals(command.owner())) {
      return job;
    }
    ender.keepResults(job, command.result().stream().toList(), now);
    JobRecord noted =
        command.exported().map(state -> ReceiptWriter.exported(job, state)).orElse(job);
    return ender.end(noted, JobState.DONE, Optional.empty(), command.metrics(), now);
  }

  private JobRecord abort(JobCatalogCommand.Abort command, CatalogTime now) {
    if (!EnumSet.of(JobState.FAILED, JobState.CANCELLED, JobState.REFUSED)
        .contains(command.state())) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "job %d cannot be aborted as %s".formatted(command.job(), command.state()));
    }
    JobRecord job = jobStore.get(command.job());
    boolean entitled = command.owner().map(job.owner()::equals).orElse(true);
    if (!entitled) {
      return job;
    }
    if (command.owner().isEmpty()) {
      return ender.endFromAfar(job, command.state(), command.failure(), command.metrics(), now);
    }
    return job.wasTakenOver()
        ? ender.endUnwitnessed(job, command.state(), command.failure(), command.metrics(), now)
        : ender.end(job, command.state(), Optional.of(command.failure()), command.metrics(), now);
  }

  /** To be called whenever workspaces may have been closed. */
  void recordHeldFailures(CatalogTime now) {
    intake.recordHeldFailures(now);
  }
}
