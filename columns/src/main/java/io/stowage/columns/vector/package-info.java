/** Immutable columns of values over plain arrays, batches of them, and their builders. */
@NullMarked
package io.stowage.columns.vector;

import org.jspecify.annotations.NullMarked;
