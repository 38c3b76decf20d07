/**
 * Compares keys for order and equality as PostgreSQL does: text in the C collation, both zeros
 * equal, and all NaNs equal.
 */
@NullMarked
package io.stowage.columns.compare;

import org.jspecify.annotations.NullMarked;
