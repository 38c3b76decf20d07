package io.stowage.catalog.job;

import java.util.Optional;

/** How a job ended. It never changes afterwards. */
public record JobOutcome(
    JobState state, long at, Optional<JobFailure> failure, JobMetrics metrics) {}
