/**
 * Decorators around an execution engine, which apply a user's temporary-space quota and detect jobs
 * that crash workers.
 */
@NullMarked
package io.stowage.coordinator.engine;

import org.jspecify.annotations.NullMarked;
