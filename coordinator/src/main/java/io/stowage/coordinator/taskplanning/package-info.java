/**
 * Task planning: cuts a stage into tasks, and assigns each to a worker that holds what it reads.
 * These are pure functions.
 */
@NullMarked
package io.stowage.coordinator.taskplanning;

import org.jspecify.annotations.NullMarked;
