/**
 * The metadata in a data file: its layout stamp, its index and directories, and Parquet's own
 * footer.
 */
@NullMarked
package io.stowage.storage.format;

import org.jspecify.annotations.NullMarked;
