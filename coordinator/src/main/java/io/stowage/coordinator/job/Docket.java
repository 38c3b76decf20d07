package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Intent;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Beginning;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** One job's dealings with the catalog. Whichever of them comes first submits the job. */
final class Docket {
  private static final int MOST_INCARNATIONS = 3;
  private static final Duration FIRST_POLL = Duration.ofMillis(4);
  private static final Duration LONGEST_POLL = Duration.ofMillis(250);

  /** Every job in a full queue may have an impatient client waiting for it somewhere else. */
  private static final Duration LONGEST_POLL_IN_QUEUE = Duration.ofSeconds(4);

  private static final Duration LONGEST_WAIT = Duration.ofHours(24);

  private final Catalog catalog;
  private final Standing standing;
  private Submission submission;
  private CoordinatorId owner;
  private OptionalLong id = OptionalLong.empty();
  private boolean sent;
  private int turn;

  Docket(Submission submission, Catalog catalog, Standing standing) {
    this.catalog = catalog;
    this.standing = standing;
    this.submission = submission;
    this.owner = submission.coordinator();
  }

  /** The docket of a job that this coordinator has taken over. */
  static Docket adopting(Job job, Catalog catalog, Standing standing) {
    Docket docket = new Docket(job.submission(), catalog, standing);
    docket.owner = job.owner();
    docket.id = OptionalLong.of(job.id());
    docket.sent = true;
    docket.turn = job.attempt().map(latest -> latest.turn() + 1).orElse(0);
    return docket;
  }

  /** Whether the catalog may know of the job. */
  boolean wasSent() {
    return sent;
  }

  /**
   * Has the job recorded, if it is not yet. Returns the job that answers for it if it is not to be
   * run.
   */
  Optional<Job> submit() {
    return id.isPresent()
        ? Optional.empty()
        : answering(send(own -> new JobCommand.Submit(own, Optional.empty())));
  }

  /** One log entry, even for a job that was not yet recorded. */
  Beginning begin(Intent intent) {
    if (sent) {
      return submit()
          .<Beginning>map(Beginning.Superseded::new)
          .orElseGet(
              () -> catalog.call(new JobCommand.Begin(id.orElseThrow(), owner, turn++, intent)));
    }
    turn++;
    Admission admission = send(own -> new JobCommand.Submit(own, Optional.of(intent)));
    return answering(admission)
        .<Beginning>map(Beginning.Superseded::new)
        .orElseGet(() -> ((Admission.Recorded) admission).beginning().orElseThrow());
  }

  Publication commit(long attempt, Change change, Figures figures) {
    return catalog.call(
        new JobCommand.Commit(id.orElseThrow(), attempt, change, Map.of(), figures));
  }

  Job finish(Figures figures) {
    return catalog.call(new JobCommand.Finish(id.orElseThrow(), owner, figures));
  }

  /** Ends the job, unless it has an outcome already, and returns the job that answers for it. */
  Job abort(StowageException reason, Figures figures) {
    Failure failure = Failure.of(reason);
    JobState state = stateAfter(reason.state());
    if (state == JobState.REFUSED && !sent) {
      return answering(send(own -> new JobCommand.Refuse(own, failure))).orElseThrow();
    }
    return submit()
        .orElseGet(
            () ->
                catalog.call(
                    new JobCommand.Abort(
                        id.orElseThrow(), Optional.of(owner), state, failure, figures)));
  }

  /**
   * Waits for a job that runs elsewhere, for as long as a client does. To cancel the wait is to
   * cancel that job.
   */
  Job await(Job job, Cancellation cancellation) {
    Backoff polls = new Backoff(FIRST_POLL, LONGEST_POLL, LONGEST_WAIT);
    Backoff rarePolls = new Backoff(LONGEST_POLL, LONGEST_POLL_IN_QUEUE, LONGEST_WAIT);
    Job latest = job;
    try {
      while (!latest.ended()
          && !cancellation.isDeserted()
          && (latest.state() == JobState.QUEUED ? rarePolls : polls).pause(cancellation)) {
        latest =
            catalog
                .call(new Query.ReadJob(job.id()))
                .orElseThrow(
                    () ->
                        new Silence(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "job %d has left the history".formatted(job.id())));
      }
    } catch (StowageException e) {
      if (e.state() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      latest =
          catalog.call(
              new JobCommand.Abort(
                  job.id(), Optional.empty(), JobState.CANCELLED, Failure.of(e), Figures.NONE));
    }
    if (!latest.ended()) {
      throw new Silence(
          SqlState.STATEMENT_COMPLETION_UNKNOWN, "job %d is still running".formatted(job.id()));
    }
    return latest;
  }

  /** A refusal frees the job's key, so whatever is for want of resources counts as one. */
  private static JobState stateAfter(SqlState error) {
    if (error == SqlState.INSUFFICIENT_RESOURCES) {
      return JobState.REFUSED;
    }
    return error == SqlState.QUERY_CANCELED ? JobState.CANCELLED : JobState.FAILED;
  }

  private Admission send(Function<Submission, JobCommand<Admission>> command) {
    sent = true;
    Admission admission = catalog.call(command.apply(submission));
    for (int tries = 1;
        admission instanceof Admission.Disowned && tries < MOST_INCARNATIONS;
        tries++) {
      owner = standing.successor();
      submission = submission.through(owner);
      admission = catalog.call(command.apply(submission));
    }
    return admission;
  }

  private Optional<Job> answering(Admission admission) {
    return switch (admission) {
      case Admission.Recorded(Job job, Optional<Beginning> _) -> {
        id = OptionalLong.of(job.id());
        yield Optional.of(job).filter(Job::ended);
      }
      case Admission.Repeated(Job first) -> Optional.of(first);
      case Admission.Disowned _ ->
          throw new Silence(
              SqlState.ADMIN_SHUTDOWN, "the cluster keeps taking this coordinator for dead");
    };
  }
}
