package io.stowage.catalog.job;

import java.util.Optional;

/**
 * The job that has an idempotency key.
 *
 * @param statement as in its {@link SubmissionFingerprint}, if that is known
 */
public record KeyHolder(JobRecord job, Optional<String> statement) {}
