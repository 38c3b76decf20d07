/** Operators that hold no rows: they make, change, drop or pass on one batch at a time. */
@NullMarked
package io.stowage.execution.rowwise;

import org.jspecify.annotations.NullMarked;
