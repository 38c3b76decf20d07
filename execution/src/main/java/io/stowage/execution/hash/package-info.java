/**
 * Hash tables that map keys to dense ids, for aggregations and joins, and hash partitioning of rows
 * for spilling.
 */
@NullMarked
package io.stowage.execution.hash;

import org.jspecify.annotations.NullMarked;
