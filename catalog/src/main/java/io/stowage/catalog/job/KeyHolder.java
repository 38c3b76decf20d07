package io.stowage.catalog.job;

import java.util.Map;
import java.util.Optional;

/**
 * The job that has an idempotency key.
 *
 * @param statement as in its {@link SubmissionFingerprint}, if that is known
 * @param parameterTypes likewise
 */
public record KeyHolder(
    JobRecord job, Optional<String> statement, Map<String, String> parameterTypes) {
  public static KeyHolder of(JobRecord job, SubmissionFingerprint sent) {
    return new KeyHolder(job, Optional.of(sent.statement()), sent.parameterTypes());
  }

  /** For a job whose fingerprint is not at hand. */
  public static KeyHolder of(JobRecord job) {
    return new KeyHolder(job, Optional.empty(), Map.of());
  }
}
