package io.stowage.cli.night;

import java.util.Map;

/**
 * What a job may remove, which the catalog checks when the job commits.
 *
 * @param isGuarded false for a job that may do whatever it says
 * @param planned the states in which the plan saw the objects that nobody else may change
 * @param writes all that the job writes
 */
record DiscardGuard(
    boolean isGuarded, Map<String, String> planned, Map<String, WriteEffect> writes) {}
