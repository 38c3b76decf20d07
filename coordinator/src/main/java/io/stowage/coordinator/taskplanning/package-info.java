/**
 * Task planning: cuts a stage into tasks, and assigns each to a worker that holds what it reads. It
 * does no I/O, and only the job's footprint remembers anything.
 */
@NullMarked
package io.stowage.coordinator.taskplanning;

import org.jspecify.annotations.NullMarked;
