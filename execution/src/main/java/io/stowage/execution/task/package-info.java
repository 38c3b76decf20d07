/**
 * Runs the tasks of a stage: builds their operators, counts their rows, and passes their output to
 * the worker or writes it to table files.
 */
@NullMarked
package io.stowage.execution.task;

import org.jspecify.annotations.NullMarked;
