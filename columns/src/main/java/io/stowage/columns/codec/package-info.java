/**
 * Serializes batches as compact, checksummed blocks, for exchanges and spill files. Tables are
 * stored as Parquet instead.
 */
@NullMarked
package io.stowage.columns.codec;

import org.jspecify.annotations.NullMarked;
