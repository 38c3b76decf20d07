package io.stowage.catalog.history;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobOutcome;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.model.error.SqlState;
import java.util.Optional;

/**
 * What is kept under an idempotency key once its job has ended. It is enough to answer a repeated
 * submission even after the job has left the history.
 *
 * @param key a digest of the user and the key
 * @param userSince identifies the user whose quota the key counts against
 */
public record IdempotencyKeyRecord(
    ByteString key,
    long userSince,
    SubmissionFingerprint fingerprint,
    long job,
    JobState state,
    Optional<SqlState> error,
    long outputRows,
    long expiresAt) {
  /** Rebuilds as much of the job as is needed to answer a repeated submission. */
  public JobRecord asJob(JobSubmission repeat) {
    Optional<JobFailure> failure =
        error.map(
            code ->
                new JobFailure(
                    code,
                    "job %d, which has this key, %s; its error has left the history"
                        .formatted(job, state == JobState.CANCELLED ? "was cancelled" : "failed")));
    return JobRecord.queued(job, repeat.abridgedTo(0), 0)
        .endedWith(new JobOutcome(state, 0, failure, JobMetrics.ofOutput(outputRows)));
  }
}
