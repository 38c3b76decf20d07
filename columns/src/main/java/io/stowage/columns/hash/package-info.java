/** Computes the routing hash for whole batches of keys. */
@NullMarked
package io.stowage.columns.hash;

import org.jspecify.annotations.NullMarked;
