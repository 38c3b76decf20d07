/** Parquet's encodings, for exports and for the tables' files of earlier releases. */
@NullMarked
package io.stowage.storage.encoding;

import org.jspecify.annotations.NullMarked;
