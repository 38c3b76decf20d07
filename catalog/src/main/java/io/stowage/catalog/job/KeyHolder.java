package io.stowage.catalog.job;

/** The job that has an idempotency key, and what was sent and answered under that key. */
public record KeyHolder(JobRecord job, SubmissionFingerprint sent) {
  public KeptReplies replies() {
    return sent.replies();
  }
}
