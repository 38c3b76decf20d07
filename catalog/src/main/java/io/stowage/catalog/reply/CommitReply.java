package io.stowage.catalog.reply;

import io.stowage.catalog.job.JobRecord;
import io.stowage.model.table.FileId;
import java.util.List;

/** The catalog's reply to Commit. */
public sealed interface CommitReply {
  /** The change is visible and the job done, by this commit or an earlier sending of it. */
  record Published(JobRecord job) implements CommitReply {}

  /**
   * The target is not as the change expects, or no longer the user's to change. Plan and begin
   * again.
   */
  record Conflict(String reason) implements CommitReply {}

  /**
   * These files are not on two live machines. The attempt stays current: copy them, and commit
   * again.
   */
  record TooFewReplicas(List<FileId> files) implements CommitReply {}

  /**
   * An older job has had to start again on the same target, and goes first, so that a stream of
   * small writes cannot keep a long one from ever being published. The attempt stays current:
   * commit again later.
   */
  record Deferred(long olderJob) implements CommitReply {}

  /** The attempt has been fenced: it is no longer the job's current one, and can never commit. */
  record Fenced(JobRecord job) implements CommitReply {}
}
