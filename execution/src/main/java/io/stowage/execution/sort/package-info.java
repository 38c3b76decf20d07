/** Putting rows in order: sorting, merging sorted runs, and keeping only the first rows. */
@NullMarked
package io.stowage.execution.sort;

import org.jspecify.annotations.NullMarked;
