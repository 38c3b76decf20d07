package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Optional;

/**
 * Digests of what was sent under an idempotency key. They distinguish a repeated submission from a
 * different job that reuses the key.
 *
 * @param statement of the whole SQL text
 * @param data of the parameters' values, the rows of a COPY, or a slow hash of a password. It is
 *     empty if there were none, or if the job failed before they had arrived.
 * @param context of the settings that decide what the text means, and of the rows that a
 *     transaction copies. It is empty before cluster version 5, and if the job failed before it
 *     ran.
 */
public record SubmissionFingerprint(
    String statement, Optional<String> data, Optional<String> context) {
  /** For a job without a key, which is never compared with another. */
  public static final SubmissionFingerprint NONE =
      new SubmissionFingerprint("", Optional.empty(), Optional.empty());

  private static final String MISMATCH = "job key ";

  /**
   * Whether a later submission repeats this one. A job that failed before its data arrived did not
   * depend on the data, so it matches any data.
   */
  public boolean isRepeatedBy(SubmissionFingerprint later) {
    return statement.equals(later.statement)
        && (data.isEmpty() || data.equals(later.data))
        && (context.isEmpty() || later.context.isEmpty() || context.equals(later.context));
  }

  /** The error for a later submission that does not repeat this one, which is that of a job. */
  public StowageException mismatch(SubmissionFingerprint later, String key, long job) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        MISMATCH
            + "\"%s\" belongs to job %d, which has %s; choose another key"
                .formatted(
                    key,
                    job,
                    statement.equals(later.statement)
                        ? "different parameters or rows, or a different password, time zone, search path or temporary table"
                        : "a different statement"));
  }

  /**
   * Tells a {@link #mismatch} from the other errors with its SQLSTATE, after it has been sent as
   * text.
   */
  public static boolean isMismatch(StowageException error) {
    return error.state() == SqlState.INVALID_PARAMETER_VALUE
        && String.valueOf(error.getMessage()).startsWith(MISMATCH);
  }
}
