/**
 * The life cycle of a job: it is admitted, planned, begun, run and committed, and retried or taken
 * over by another coordinator until it has an outcome.
 */
@NullMarked
package io.stowage.coordinator.lifecycle;

import org.jspecify.annotations.NullMarked;
