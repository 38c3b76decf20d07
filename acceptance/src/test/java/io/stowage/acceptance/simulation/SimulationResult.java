package io.stowage.acceptance.simulation;

import java.util.Map;
import java.util.Optional;

/**
 * The result of simulating one seed.
 *
 * @param trace a hash of all that happened
 * @param counts how often each kind of fault and outcome occurred
 */
public record SimulationResult(
    long seed, long trace, Map<String, Long> counts, Optional<Throwable> violation) {}
