package io.stowage.coordinator.lifecycle;

import com.google.common.util.concurrent.Uninterruptibles;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.catalogclient.CatalogUnreachableException;
import io.stowage.coordinator.catalogclient.JobCatalogClient;
import io.stowage.coordinator.catalogclient.JobCatalogClient.PublishingPermission;
import io.stowage.coordinator.external.CancellableIo;
import io.stowage.coordinator.external.ExportStates;
import io.stowage.coordinator.external.ExternalSink;
import io.stowage.coordinator.external.StartedPublication;
import io.stowage.coordinator.external.StartedPublication.Outcome;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.Location;
import io.stowage.model.stage.TaskCounters;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Publishes a job's output outside the cluster. The catalog first records what is to be published.
 * From then on the job stays unfinished, whoever owns it, until the store has shown what became of
 * that. So every outcome is definite, and no query runs again on its own output.
 */
final class OutsidePublisher {
  private static final System.Logger LOGGER = System.getLogger(OutsidePublisher.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_WAIT_FOR_URL = Duration.ofMinutes(1);

  /** After so many tries the client is told that the outcome is unknown, and the job goes on. */
  private static final int MOST_TRIES = 4;

  /** The catalog does not know the job, or has checked rights as it does only the first time. */
  private static final Set<SqlState> NEVER_RECORDED =
      Set.of(
          SqlState.UNDEFINED_OBJECT,
          SqlState.INSUFFICIENT_PRIVILEGE,
          SqlState.INVALID_AUTHORIZATION);

  private final CoordinatorContext context;
  private final JobCatalogClient jobClient;

  /** Unwinds a coordinator that finds that the job is no longer its own. */
  private static final class FencedException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final transient JobRecord job;

    FencedException(JobRecord job) {
      this.job = job;
    }
  }

  OutsidePublisher(CoordinatorContext context, JobCatalogClient jobClient) {
    this.context = context;
    this.jobClient = jobClient;
  }

  /**
   * Unless it is a {@link CatalogUnreachableException}, an error means that nothing was published.
   */
  AttemptOutcome publish(
      AttemptContext attempt, StatementCancellation cancellation, Supplier<JobMetrics> metrics) {
    ExternalSink sink = attempt.sink().orElseThrow();
    try {
      if (!start(sink, attempt, cancellation)) {
        return new AttemptOutcome.Recorded(jobClient.finish(metrics.get()));
      }
      Outcome outcome;
      try {
        outcome = sink.publish(this::requireOwner, jobClient::noteOutputAppeared);
        if (outcome.equals(Outcome.INTERRUPTED)) {
          jobClient.noteNothingPublished();
          return new AttemptOutcome.WriteConflict("its output did not appear");
        }
      } catch (FencedException | CatalogUnreachableException e) {
        throw e;
      } catch (RuntimeException e) {
        outcome = settleUntilKnown();
        if (outcome.equals(Outcome.INTERRUPTED) && e instanceof StowageException reason) {
          outcome = new Outcome.NotPublished(reason);
        }
      }
      if (outcome instanceof Outcome.NotPublished(StowageException reason)) {
        jobClient.noteNothingPublished();
        throw reason;
      }
      return new AttemptOutcome.Recorded(end(outcome, metrics.get()));
    } catch (FencedException e) {
      return new AttemptOutcome.Recorded(e.job);
    }
  }

  /**
   * Settles what an earlier owner or an earlier try has left, if anything. Returns whether that has
   * left this coordinator nothing more to do for the job.
   */
  boolean settle() {
    Optional<Publication> publication = jobClient.unsettledPublication();
    if (publication.isEmpty()) {
      return false;
    }
    try {
      Outcome outcome = isRecorded() ? settleUntilKnown() : Outcome.INTERRUPTED;
      if (outcome instanceof Outcome.NotPublished) {
        jobClient.noteNothingPublished();
        return false;
      }
      var _ =
          end(outcome, JobMetrics.ofLocalWork(TaskCounters.ZERO, publication.get().rows(), 0, 0));
    } catch (FencedException _) {
      // Its new owner settles it.
    }
    return true;
  }

  /** The request that records a publication may have been lost with the catalog. */
  private boolean isRecorded() {
    try {
      return mayPublish();
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (StowageException e) {
      if (!NEVER_RECORDED.contains(e.state())) {
        throw CatalogUnreachableException.ofPublishing(e);
      }
      return false;
    }
  }

  /** Has the catalog record the publication. Returns false if there is nothing to publish. */
  private boolean start(
      ExternalSink sink, AttemptContext attempt, StatementCancellation cancellation) {
    RetryBackoff wait = new RetryBackoff(PAUSE, LONGEST_PAUSE, LONGEST_WAIT_FOR_URL);
    try {
      while (true) {
        Optional<Publication> publication =
            cancellation.polled(
                () -> CancellableIo.call(() -> sink.prepare(attempt.writtenOutside())));
        if (publication.isEmpty()) {
          return false;
        }
        cancellation.check();
        jobClient.intendToPublish(attempt.attempt(), publication.get());
        if (mayPublish()) {
          return true;
        }
        if (!wait.pauseUnlessExhausted(cancellation)) {
          throw new StowageException(
              SqlState.OBJECT_IN_USE,
              "another job is still publishing at %s; send this one again when that has ended"
                  .formatted(publication.get().url()));
        }
      }
    } catch (CatalogUnreachableException e) {
      throw e;
    } catch (FencedException e) {
      if (isCertainlyUnpublished(e.job, attempt.attempt())) {
        cleanUp(sink::abandon, cancellation);
      }
      throw e;
    } catch (RuntimeException e) {
      jobClient.noteNothingPublished();
      cleanUp(sink::abandon, cancellation);
      throw e;
    }
  }

  /**
   * Frees files that nobody sees. A cancelled job does not wait for that, since its store may be
   * silent.
   */
  static void cleanUp(Runnable freeing, StatementCancellation cancellation) {
    Thread thread = Thread.startVirtualThread(freeing);
    while (thread.isAlive() && cancellation.error().isEmpty()) {
      Uninterruptibles.joinUninterruptibly(thread, PAUSE);
    }
  }

  /**
   * The reply to an earlier sending may have been lost, and a new owner may have gone on with it.
   */
  private static boolean isCertainlyUnpublished(JobRecord job, long attempt) {
    return job.attempt().filter(latest -> latest.number() != attempt).isPresent()
        || (!job.ended() && job.publication().isEmpty())
        || job.failure().filter(failure -> !failure.state().leavesOutcomeUnknown()).isPresent();
  }

  private boolean mayPublish() {
    return switch (jobClient.askToPublish()) {
      case PublishingPermission.Granted _ -> true;
      case PublishingPermission.Busy _ -> false;
      case PublishingPermission.Fenced(JobRecord job) -> throw new FencedException(job);
    };
  }

  private void requireOwner() {
    if (!mayPublish()) {
      throw new IllegalStateException("the catalog has forgotten a publication");
    }
  }

  private Outcome settleUntilKnown() {
    for (int tries = 1; ; tries++) {
      try {
        requireOwner();
        return started()
            .map(StartedPublication::settle)
            .orElseGet(OutsidePublisher::locationIsGone);
      } catch (FencedException | CatalogUnreachableException e) {
        throw e;
      } catch (RuntimeException e) {
        if (tries == MOST_TRIES) {
          LOGGER.log(
              System.Logger.Level.WARNING,
              "job %d cannot finish publishing yet: %s".formatted(jobClient.id().orElseThrow(), e));
          throw CatalogUnreachableException.ofPublishing(
              e instanceof StowageException own
                  ? own
                  : new StowageException(SqlState.INTERNAL_ERROR, e.toString(), e));
        }
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(tries));
    }
  }

  private static Outcome locationIsGone() {
    return new Outcome.Unknowable(
        new StowageException(
            SqlState.UNDEFINED_OBJECT, "its location was dropped while it was publishing"));
  }

  /** With the location's newest credentials, and whatever the user's rights are by now. */
  private Optional<Location> locationOf(Publication publication) {
    return context.catalog().call(new CatalogQuery.ListLocations(UserIdentity.ADMIN)).stream()
        .map(UsableLocation::location)
        .filter(it -> it.name().equals(publication.location()) && it.contains(publication.url()))
        .findAny();
  }

  private Optional<StartedPublication> started() {
    Publication publication = jobClient.unsettledPublication().orElseThrow();
    return locationOf(publication)
        .map(
            it ->
                StartedPublication.of(
                    publication,
                    it,
                    jobClient.token(),
                    this::requireOwner,
                    jobClient::noteOutputAppeared));
  }

  /** For the job's receipt. Until the job ends, no other of this cluster publishes at its URL. */
  private Optional<String> stateLeft() {
    return jobClient
        .unsettledPublication()
        .filter(_ -> jobClient.wantsReceipt())
        .flatMap(publication -> ExportStates.leftBy(publication, () -> locationOf(publication)));
  }

  private JobRecord end(Outcome outcome, JobMetrics metrics) {
    JobRecord job =
        outcome instanceof Outcome.Unknowable(StowageException reason)
            ? jobClient.abort(reason, metrics)
            : jobClient.finishExport(metrics, stateLeft());
    if (job.ended()) {
      try {
        started().ifPresent(StartedPublication::forget);
      } catch (StowageException _) {
        // What remains only takes space.
      }
    }
    return job;
  }
}
