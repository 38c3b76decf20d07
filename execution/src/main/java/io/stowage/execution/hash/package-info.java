/**
 * Numbers distinct keys densely, for grouping and for joins, and splits rows by key when they must
 * spill.
 */
@NullMarked
package io.stowage.execution.hash;

import org.jspecify.annotations.NullMarked;
