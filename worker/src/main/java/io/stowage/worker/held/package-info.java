/**
 * The output of tasks, kept where it was produced, and arranged for its readers when they first
 * ask.
 */
@NullMarked
package io.stowage.worker.held;

import org.jspecify.annotations.NullMarked;
