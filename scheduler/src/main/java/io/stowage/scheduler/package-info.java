/**
 * Decides which worker runs which of an attempt's tasks, and when. Start at {@link
 * io.stowage.scheduler.Scheduler}. All times are in nanoseconds, on a clock that the caller reads.
 */
@NullMarked
package io.stowage.scheduler;

import org.jspecify.annotations.NullMarked;
