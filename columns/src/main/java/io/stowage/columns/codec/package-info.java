/** Batches as compact, checksummed blocks, for exchanges and spills. Not a format for tables. */
@NullMarked
package io.stowage.columns.codec;

import org.jspecify.annotations.NullMarked;
