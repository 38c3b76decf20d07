/**
 * The interface that all operators implement, the context that a task gives them (memory, spill
 * files, counters and cancellation), and small adapters between operators.
 */
@NullMarked
package io.stowage.execution.operator;

import org.jspecify.annotations.NullMarked;
