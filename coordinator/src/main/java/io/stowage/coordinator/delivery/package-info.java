/** Reads a query's result for its client, and resumes it from another plan if it is lost. */
@NullMarked
package io.stowage.coordinator.delivery;

import org.jspecify.annotations.NullMarked;
