/**
 * Cardinality and size estimates. They guide the search, but a plan's correctness never depends on
 * them.
 */
@NullMarked
package io.stowage.optimizer.estimate;

import org.jspecify.annotations.NullMarked;
