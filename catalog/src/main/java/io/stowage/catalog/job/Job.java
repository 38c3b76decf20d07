package io.stowage.catalog.job;

import io.stowage.catalog.node.CoordinatorId;
import java.util.List;
import java.util.Optional;

/**
 * The catalog's record of a job, which is one row of {@code system.jobs}. Times are milliseconds
 * since 1970, by the catalog's clock.
 *
 * @param submission abridged in listings, and once the job has ended
 * @param owner the only coordinator that may run it
 * @param attempt the latest attempt
 */
public record Job(
    long id,
    Submission submission,
    long submittedAt,
    CoordinatorId owner,
    Optional<Attempt> attempt,
    Optional<Outcome> outcome,
    Suspicion suspicion) {
  public static Job queued(long id, Submission submission, long submittedAt) {
    return new Job(
        id,
        submission,
        submittedAt,
        submission.coordinator(),
        Optional.empty(),
        Optional.empty(),
        Suspicion.NONE);
  }

  public JobState state() {
    return outcome
        .map(Outcome::state)
        .orElseGet(() -> liveAttempt().isPresent() ? JobState.RUNNING : JobState.QUEUED);
  }

  /** The attempt that holds pins and may still commit. */
  public Optional<Attempt> liveAttempt() {
    return attempt.filter(latest -> !ended() && latest.owner().equals(owner));
  }

  public boolean ended() {
    return outcome.isPresent();
  }

  /** Whether it was taken over from the coordinator that it was sent to. */
  public boolean adopted() {
    return !owner.equals(submission.coordinator());
  }

  public Optional<String> target() {
    return attempt.flatMap(Attempt::target).or(submission::target);
  }

  public List<Attempt.Input> inputs() {
    return attempt.map(Attempt::inputs).orElse(List.of());
  }

  public Figures figures() {
    return outcome.map(Outcome::figures).orElse(Figures.NONE);
  }

  public Optional<Failure> failure() {
    return outcome.flatMap(Outcome::failure);
  }

  public Job ownedBy(CoordinatorId heir) {
    return new Job(id, submission, submittedAt, heir, attempt, outcome, suspicion.afterTakeover());
  }

  public Job under(Suspicion latest) {
    return new Job(id, submission, submittedAt, owner, attempt, outcome, latest);
  }

  public Job running(Attempt next) {
    return new Job(id, submission, submittedAt, owner, Optional.of(next), outcome, suspicion);
  }

  public Job endedWith(Outcome end) {
    return new Job(id, submission, submittedAt, owner, attempt, Optional.of(end), suspicion);
  }

  public Job abridgedTo(int chars) {
    return with(submission.abridgedTo(chars), outcome);
  }

  /** The same, with only what {@code system.jobs} shows and the token. */
  public Job forHistory() {
    return with(
        submission.abridgedTo(Submission.SHOWN_CHARS).withoutFingerprint(submission.token()),
        outcome);
  }

  /** The same, with no more than the first {@code chars} of its text and of its error. */
  public Job summary(int chars) {
    return with(
        submission.abridgedTo(chars).withoutFingerprint(""),
        outcome.map(
            end ->
                new Outcome(
                    end.state(),
                    end.at(),
                    end.failure().map(it -> it.abridgedTo(chars)),
                    end.figures())));
  }

  private Job with(Submission shorter, Optional<Outcome> end) {
    return new Job(id, shorter, submittedAt, owner, attempt, end, suspicion);
  }
}
