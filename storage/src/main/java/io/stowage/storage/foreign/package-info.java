/**
 * Other people's formats: CSV, COPY's text and any Parquet coming in, and plain Parquet going out.
 */
@NullMarked
package io.stowage.storage.foreign;

import org.jspecify.annotations.NullMarked;
