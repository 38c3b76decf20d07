/**
 * The memo: groups of equivalent logical expressions, including the join orders that are worth
 * costing.
 */
@NullMarked
package io.stowage.optimizer.memo;

import org.jspecify.annotations.NullMarked;
