/**
 * The life of a job: admitted, planned, begun, run and committed, tried again or taken over, until
 * it has an outcome.
 */
@NullMarked
package io.stowage.coordinator.job;

import org.jspecify.annotations.NullMarked;
