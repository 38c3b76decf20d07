package io.stowage.catalog.reply;

import io.stowage.catalog.job.Job;
import java.util.Optional;

/** The catalog's reply to a new job. */
public sealed interface Admission {
  /**
   * The submission was recorded as this job.
   *
   * @param beginning present if the submission asked to begin at once
   */
  record Recorded(Job job, Optional<Beginning> beginning) implements Admission {}

  /**
   * The idempotency key belongs to this earlier job, whose outcome the client should get. That job
   * may still be running.
   */
  record Repeated(Job job) implements Admission {}

  /** The coordinator has been declared dead. Nothing was recorded; it must register again. */
  record Disowned() implements Admission {}
}
