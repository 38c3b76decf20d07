package io.stowage.catalog.job;

import java.util.Optional;

/**
 * Digests of what was sent under an idempotency key. They distinguish a repeated submission from a
 * different job that reuses the key.
 *
 * @param statement of the whole SQL text
 * @param data of the parameters' values, the rows of a COPY, or a slow hash of a password. It is
 *     empty if there were none, or if the job failed before they had arrived.
 */
public record SubmissionFingerprint(String statement, Optional<String> data) {
  /** For a job without a key, which is never compared with another. */
  public static final SubmissionFingerprint NONE = new SubmissionFingerprint("", Optional.empty());

  /**
   * Whether a later submission repeats this one. A job that failed before its data arrived did not
   * depend on the data, so it matches any data.
   */
  public boolean isRepeatedBy(SubmissionFingerprint later) {
    return statement.equals(later.statement) && (data.isEmpty() || data.equals(later.data));
  }
}
