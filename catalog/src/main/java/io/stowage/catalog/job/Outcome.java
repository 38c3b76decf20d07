package io.stowage.catalog.job;

import java.util.Optional;

/** How a job ended. It never changes afterwards. */
public record Outcome(JobState state, long at, Optional<Failure> failure, Figures figures) {}
