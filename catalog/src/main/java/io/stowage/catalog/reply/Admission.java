package io.stowage.catalog.reply;

import io.stowage.catalog.job.Job;
import java.util.Optional;

/** The answer to a submission. */
public sealed interface Admission {
  /**
   * The job is this submission's.
   *
   * @param beginning present if the submission asked to begin at once
   */
  record Recorded(Job job, Optional<Beginning> beginning) implements Admission {}

  /** The key belongs to this earlier job, whose outcome is the answer. It may not have one yet. */
  record Repeated(Job job) implements Admission {}

  /** The coordinator has been declared dead. Nothing was recorded; it must register again. */
  record Disowned() implements Admission {}
}
