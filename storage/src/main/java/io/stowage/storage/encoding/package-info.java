/** Parquet's encodings, over plain arrays. Decoders read only what these encoders write. */
@NullMarked
package io.stowage.storage.encoding;

import org.jspecify.annotations.NullMarked;
