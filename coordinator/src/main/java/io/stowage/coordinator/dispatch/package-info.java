/**
 * Sends the tasks of a stage to workers, and runs them again when workers die, stall or lose their
 * outputs.
 */
@NullMarked
package io.stowage.coordinator.dispatch;

import org.jspecify.annotations.NullMarked;
