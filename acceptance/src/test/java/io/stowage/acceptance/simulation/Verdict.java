package io.stowage.acceptance.simulation;

import java.util.Map;
import java.util.Optional;

/**
 * How one seed went.
 *
 * @param trace a hash of all that happened
 * @param counts of each kind of fault and outcome
 */
public record Verdict(
    long seed, long trace, Map<String, Long> counts, Optional<Throwable> violation) {}
