/**
 * Runs the tasks of a stage: builds their operators, meters them, and hands their rows to the
 * worker or to a table.
 */
@NullMarked
package io.stowage.execution.task;

import org.jspecify.annotations.NullMarked;
