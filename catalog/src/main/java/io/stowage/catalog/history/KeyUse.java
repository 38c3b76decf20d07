package io.stowage.catalog.history;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.Failure;
import io.stowage.catalog.job.Figures;
import io.stowage.catalog.job.Fingerprint;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.Outcome;
import io.stowage.catalog.job.Submission;
import io.stowage.model.error.SqlState;
import java.util.Optional;

/**
 * What is kept under an idempotency key once its job has ended. It has a fixed size, and is enough
 * to answer a repeated submission even after the job has left the history.
 *
 * @param key a digest of the user and the key
 * @param userSince identifies the user whose quota the key counts against
 */
public record KeyUse(
    ByteString key,
    long userSince,
    Fingerprint fingerprint,
    long job,
    JobState state,
    Optional<SqlState> error,
    long outputRows,
    long expiresAt) {
  /** Rebuilds as much of the job as is needed to answer a repeated submission. */
  public Job asJob(Submission repeat) {
    Optional<Failure> failure =
        error.map(
            code ->
                new Failure(
                    code,
                    "job %d, which has this key, %s; its error has left the history"
                        .formatted(job, state == JobState.CANCELLED ? "was cancelled" : "failed")));
    return Job.queued(job, repeat.abridgedTo(0), 0)
        .endedWith(new Outcome(state, 0, failure, Figures.ofOutput(outputRows)));
  }
}
