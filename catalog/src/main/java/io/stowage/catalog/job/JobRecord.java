package io.stowage.catalog.job;

import io.stowage.catalog.naming.StorageKeys;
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
 * @param publication what the latest attempt has started to publish outside the cluster
 * @param receipt only if its submission has a {@link ReceiptRequest}
 */
public record JobRecord(
    long id,
    JobSubmission submission,
    long submittedAt,
    CoordinatorId owner,
    Optional<JobAttempt> attempt,
    Optional<JobOutcome> outcome,
    JobCrashHistory crashHistory,
    Optional<Publication> publication,
    Optional<JobReceipt> receipt) {
  public static JobRecord queued(long id, JobSubmission submission, long submittedAt) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        submission.coordinator(),
        Optional.empty(),
        Optional.empty(),
        JobCrashHistory.NONE,
        Optional.empty(),
        Optional.empty());
  }

  public JobState state() {
    return outcome
        .map(JobOutcome::state)
        .orElseGet(() -> liveAttempt().isPresent() ? JobState.RUNNING : JobState.QUEUED);
  }

  /** The attempt that holds pins and may still commit. */
  public Optional<JobAttempt> liveAttempt() {
    return attempt.filter(latest -> !ended() && latest.owner().equals(owner));
  }

  public boolean ended() {
    return outcome.isPresent();
  }

  /** Whether it was taken over from the coordinator that it was sent to. */
  public boolean wasTakenOver() {
    return !owner.equals(submission.coordinator());
  }

  public Optional<String> target() {
    return attempt.flatMap(JobAttempt::target).map(StorageKeys::nameOf).or(submission::target);
  }

  public List<JobAttempt.PinnedInput> inputs() {
    return attempt.map(JobAttempt::inputs).orElse(List.of());
  }

  public JobMetrics metrics() {
    return outcome.map(JobOutcome::metrics).orElse(JobMetrics.NONE);
  }

  public Optional<JobFailure> failure() {
    return outcome.flatMap(JobOutcome::failure);
  }

  public JobRecord ownedBy(CoordinatorId newOwner) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        newOwner,
        attempt,
        outcome,
        crashHistory,
        publication,
        receipt);
  }

  public JobRecord withCrashHistory(JobCrashHistory latest) {
    return new JobRecord(
        id, submission, submittedAt, owner, attempt, outcome, latest, publication, receipt);
  }

  public JobRecord publishing(Publication started) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        owner,
        attempt,
        outcome,
        crashHistory,
        Optional.of(started),
        receipt);
  }

  /** The same job, with another description of the same attempt. */
  public JobRecord withAttempt(JobAttempt same) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        owner,
        Optional.of(same),
        outcome,
        crashHistory,
        publication,
        receipt);
  }

  public JobRecord running(JobAttempt next) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        owner,
        Optional.of(next),
        outcome,
        crashHistory,
        Optional.empty(),
        receipt);
  }

  public JobRecord endedWith(JobOutcome end) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        owner,
        attempt,
        Optional.of(end),
        crashHistory,
        Optional.empty(),
        receipt);
  }

  public JobRecord throughViews(List<String> owners, boolean filtersHiddenRows) {
    return with(submission.throughViews(owners, filtersHiddenRows), outcome);
  }

  public JobRecord abridgedTo(int chars) {
    return with(submission.abridgedTo(chars), outcome);
  }

  /** The same, with only what {@code system.jobs} shows and the token. */
  public JobRecord forHistory() {
    return with(
        submission.abridgedTo(JobSubmission.SHOWN_CHARS).withoutFingerprint(submission.token()),
        outcome);
  }

  /** The same, with no more than the first {@code chars} of its text and of its error. */
  public JobRecord summary(int chars) {
    return with(
        submission.abridgedTo(chars).withoutFingerprint(""),
        outcome.map(
            end ->
                new JobOutcome(
                    end.state(),
                    end.at(),
                    end.failure().map(it -> it.abridgedTo(chars)),
                    end.metrics())));
  }

  public JobRecord with(JobReceipt latest) {
    return new JobRecord(
        id,
        submission,
        submittedAt,
        owner,
        attempt,
        outcome,
        crashHistory,
        publication,
        Optional.of(latest));
  }

  private JobRecord with(JobSubmission shorter, Optional<JobOutcome> end) {
    return new JobRecord(
        id, shorter, submittedAt, owner, attempt, end, crashHistory, publication, receipt);
  }
}
