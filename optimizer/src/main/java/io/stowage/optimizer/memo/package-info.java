/**
 * The memo: groups of equivalent logical expressions, with all join orders that are worth a look.
 */
@NullMarked
package io.stowage.optimizer.memo;

import org.jspecify.annotations.NullMarked;
