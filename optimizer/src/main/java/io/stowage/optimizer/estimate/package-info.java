/**
 * Guesses at how many rows an operator returns and what they look like. They steer the search and
 * never decide what is right.
 */
@NullMarked
package io.stowage.optimizer.estimate;

import org.jspecify.annotations.NullMarked;
