package io.stowage.catalog.reply;

import io.stowage.catalog.job.JobRecord;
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
   */
  record Repeated(JobRecord job) implements SubmitReply {}

  /** The coordinator has been declared dead. Nothing was recorded; it must register again. */
  record CoordinatorFenced() implements SubmitReply {}
}
