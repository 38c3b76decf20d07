package io.stowage.catalog.reply;

import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.KeyHolder;

/** The catalog's reply to a transaction that claims its key. */
public sealed interface ClaimReply {
  /** Only this workspace can be published under the key, until another sending claims it. */
  record Granted(long workspace) implements ClaimReply {}

  /** The key belongs to a job, which may still be running. No workspace was opened. */
  record Taken(KeyHolder holder) implements ClaimReply {}

  /** As {@link SubmitReply.RolledBack}. */
  record RolledBack(JobFailure error) implements ClaimReply {}

  /** The coordinator has been declared dead, and must register again. */
  record CoordinatorFenced() implements ClaimReply {}
}
