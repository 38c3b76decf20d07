package io.stowage.catalog.reply;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.SubmissionFingerprint;
import java.util.Optional;

/** The catalog's reply to a new job. */
public sealed interface SubmitReply {
  /**
   * The submission was recorded as this job.
   *
   * @param beginReply present if the submission asked to begin at once
   */
  record Recorded(JobRecord job, Optional<BeginReply> beginReply) implements SubmitReply {}

  /**
   * The idempotency key belongs to this earlier job, whose outcome the client should get. That job
   * may still be running.
   *
   * @param sent for the coordinator to compare. It comes without the rows of queries.
   */
  record Repeated(JobRecord job, SubmissionFingerprint sent) implements SubmitReply {}

  /**
   * The job is part of a transaction that has been rolled back. Nothing was recorded.
   *
   * @param error that of the key's job if that has failed, and otherwise 40003
   */
  record RolledBack(JobFailure error) implements SubmitReply {}

  /** The coordinator has been declared dead. Nothing was recorded; it must register again. */
  record CoordinatorFenced() implements SubmitReply {}
}
