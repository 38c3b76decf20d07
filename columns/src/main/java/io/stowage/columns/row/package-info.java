/** Packed rows: the one form in which tasks keep rows in memory, in pages ordered by bucket. */
@NullMarked
package io.stowage.columns.row;

import org.jspecify.annotations.NullMarked;
