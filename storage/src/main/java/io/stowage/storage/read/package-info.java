/**
 * Scans the data files of tables, and decodes only the pages and columns that may pass the filter.
 */
@NullMarked
package io.stowage.storage.read;

import org.jspecify.annotations.NullMarked;
