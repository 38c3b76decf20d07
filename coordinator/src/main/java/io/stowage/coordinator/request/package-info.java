/**
 * A client's request to run a statement: its user, its settings and parameters, and its
 * cancellation.
 */
@NullMarked
package io.stowage.coordinator.request;

import org.jspecify.annotations.NullMarked;
