/**
 * What every operator is, and what its task gives it: memory, scratch files, counters and a way to
 * be stopped.
 */
@NullMarked
package io.stowage.execution.operator;

import org.jspecify.annotations.NullMarked;
