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

/**
 * Sends one job's commands to the catalog: Submit, Begin, Commit, Finish and Abort. The first
 * command that is sent also submits the job, which saves a log entry for a job that never had to
 * queue.
 */
public final class Docket {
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

  public Docket(Submission submission, Catalog catalog, Errands errands, Standing standing) {
    this.catalog = catalog;
    this.errands = errands;
    this.standing = standing;
    this.submission = submission;
    this.owner = submission.coordinator();
  }

  /** Continues a job that this coordinator has taken over from a dead one. */
  public void adopt(Job job) {
    owner = job.owner();
    id = OptionalLong.of(job.id());
    sent = true;
    suspect = job.suspicion().needsIsolation();
    turn = job.attempt().map(latest -> latest.turn() + 1).orElse(0);
  }

  /** The job's id, known once the job is recorded. Safe to call from any thread. */
  public OptionalLong id() {
    return id;
  }

  /** Whether the catalog may know of the job. */
  public boolean wasSent() {
    return sent;
  }

  /** Whether this coordinator, or one before it, has tried to begin the job. */
  public boolean hasBegun() {
    return turn > 0;
  }

  /**
   * Records the job, if it is not recorded yet. If the job must not run, because it has ended or an
   * earlier job has its key, returns the job whose outcome the client gets.
   */
  public Optional<Job> submit() {
    return submit(catalog::call);
  }

  /** Like {@link #submit()}, but waits briefly to share a log entry with other jobs. */
  public Optional<Job> submitAtLeisure() {
    return submit(errands::record);
  }

  private Optional<Job> submit(Function<JobCommand.Arrival, Admission> route) {
    return id.isPresent()
        ? Optional.empty()
        : answering(send(own -> new JobCommand.Submit(own, Optional.empty()), route));
  }

  /** Begins an attempt. This takes one log entry, even for a job that was not yet recorded. */
  public Beginning begin(Intent intent) {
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

  /** Whether the job was taken over after so many crashes that it may run only in isolation. */
  public boolean isSuspect() {
    return suspect;
  }

  /**
   * Waits until this job is the only one suspected of causing crashes that may run. Returns the job
   * if it has ended or been taken over meanwhile.
   */
  public Optional<Job> awaitIsolation(Cancellation cancellation) {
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

  /**
   * Reports a crash in isolation. If that was the job's last try, {@link #awaitIsolation} next
   * finds it failed.
   */
  public void reportCrash(long attempt) {
    catalog.call(new JobCommand.ReportCrash(id.orElseThrow(), attempt));
    isolated = false;
  }

  /** Records and carries out an access command, such as GRANT, in one log entry. */
  public Job enact(Decree decree) {
    return answering(send(own -> new JobCommand.Enact(own, decree), catalog::call)).orElseThrow();
  }

  public Publication commit(long attempt, Change change, Figures figures) {
    return catalog.call(
        new JobCommand.Commit(id.orElseThrow(), attempt, change, Map.of(), figures));
  }

  public Job finish(Figures figures) {
    return catalog.call(new JobCommand.Finish(id.orElseThrow(), owner, figures));
  }

  /**
   * Ends the job, unless it has an outcome already. Returns the job whose outcome the client gets.
   */
  public Job abort(StowageException reason, Figures figures) {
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
   * Waits for a job that runs elsewhere, for as long as the client stays. Cancelling the wait
   * cancels that job.
   */
  public Job await(Job job, Cancellation cancellation) {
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

  /**
   * A refusal frees the job's key for another try, so every lack of resources counts as a refusal.
   */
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
              SqlState.ADMIN_SHUTDOWN, "the cluster keeps declaring this coordinator dead");
    };
  }
}
