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
import io.stowage.coordinator.order.Cancellation;
import io.stowage.model.access.Decree;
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
  private static final Duration BETWEEN_BIDS_FOR_ISOLATION = Duration.ofMillis(500);

  private final Catalog catalog;
  private final Errands errands;
  private final Standing standing;
  private Submission submission;
  private CoordinatorId owner;
  private volatile OptionalLong id = OptionalLong.empty();
  private boolean sent;
  private int turn;
  private boolean suspect;
  private boolean isolated;

  Docket(Submission submission, Office office) {
    this.catalog = office.catalog();
    this.errands = office.errands();
    this.standing = office.standing();
    this.submission = submission;
    this.owner = submission.coordinator();
  }

  /** The docket of a job that this coordinator has taken over. */
  static Docket adopting(Job job, Office office) {
    Docket docket = new Docket(job.submission(), office);
    docket.owner = job.owner();
    docket.id = OptionalLong.of(job.id());
    docket.sent = true;
    docket.suspect = job.suspicion().needsIsolation();
    docket.turn = job.attempt().map(latest -> latest.turn() + 1).orElse(0);
    return docket;
  }

  /** Known once the job is recorded. Any thread may ask. */
  OptionalLong id() {
    return id;
  }

  /** Whether the catalog may know of the job. */
  boolean wasSent() {
    return sent;
  }

  /** Whether this coordinator, or one before it, has tried to begin the job. */
  boolean hasBegun() {
    return turn > 0;
  }

  /**
   * Has the job recorded, if it is not yet. Returns the job that answers for it if it is not to be
   * run.
   */
  Optional<Job> submit() {
    return submit(catalog::call);
  }

  /** The same, for a job that has time to share a log entry. */
  Optional<Job> submitAtLeisure() {
    return submit(errands::record);
  }

  private Optional<Job> submit(Function<JobCommand.Arrival, Admission> route) {
    return id.isPresent()
        ? Optional.empty()
        : answering(send(own -> new JobCommand.Submit(own, Optional.empty()), route));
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
    Admission admission =
        send(own -> new JobCommand.Submit(own, Optional.of(intent)), catalog::call);
    return answering(admission)
        .<Beginning>map(Beginning.Superseded::new)
        .orElseGet(() -> ((Admission.Recorded) admission).beginning().orElseThrow());
  }

  /** Whether it was taken over as a job that may run only in isolation. */
  boolean isSuspect() {
    return suspect;
  }

  /**
   * Waits until this recorded job is the one suspect that may run. Returns the job if it has ended
   * or been taken over meanwhile.
   */
  Optional<Job> awaitIsolation(Cancellation cancellation) {
    while (!isolated) {
      Job job = catalog.call(new JobCommand.Isolate(id.orElseThrow(), owner));
      if (job.ended() || !job.owner().equals(owner)) {
        return Optional.of(job);
      }
      isolated = job.suspicion().isolated();
      if (!isolated) {
        cancellation.sleep(BETWEEN_BIDS_FOR_ISOLATION);
      }
    }
    return Optional.empty();
  }

  /** If that was its last try, the next wait for isolation finds the job failed. */
  void reportCrash(long attempt) {
    catalog.call(new JobCommand.ReportCrash(id.orElseThrow(), attempt));
    isolated = false;
  }

  /** The whole life of a job that is a decree. */
  Job enact(Decree decree) {
    return answering(send(own -> new JobCommand.Enact(own, decree), catalog::call)).orElseThrow();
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
      return answering(send(own -> new JobCommand.Refuse(own, failure), errands::record))
          .orElseThrow();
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
    try {
      return job.ended()
          ? job
          : errands
              .awaitEnd(job.id(), cancellation)
              .orElseThrow(
                  () ->
                      new Silence(
                          SqlState.STATEMENT_COMPLETION_UNKNOWN,
                          "job %d was not seen to end".formatted(job.id())));
    } catch (StowageException e) {
      if (e.state() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      return catalog.call(
          new JobCommand.Abort(
              job.id(), Optional.empty(), JobState.CANCELLED, Failure.of(e), Figures.NONE));
    }
  }

  /** A refusal frees the job's key, so whatever is for want of resources counts as one. */
  private static JobState stateAfter(SqlState error) {
    if (error == SqlState.INSUFFICIENT_RESOURCES) {
      return JobState.REFUSED;
    }
    return error == SqlState.QUERY_CANCELED ? JobState.CANCELLED : JobState.FAILED;
  }

  private Admission send(
      Function<Submission, JobCommand.Arrival> command,
      Function<JobCommand.Arrival, Admission> route) {
    sent = true;
    Admission admission = route.apply(command.apply(submission));
    for (int tries = 1;
        admission instanceof Admission.Disowned && tries < MOST_INCARNATIONS;
        tries++) {
      owner = standing.successor();
      submission = submission.through(owner);
      admission = route.apply(command.apply(submission));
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
