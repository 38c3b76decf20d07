/** Finds the second layouts that would remove a plan's exchanges. */
@NullMarked
package io.stowage.optimizer.advice;

import org.jspecify.annotations.NullMarked;
