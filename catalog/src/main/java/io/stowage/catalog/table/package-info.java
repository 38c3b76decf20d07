/**
 * The catalog's tables and their files. They are stored compactly, in immutable arrays of numbers,
 * with shared schemes and lists of holders.
 */
@NullMarked
package io.stowage.catalog.table;

import org.jspecify.annotations.NullMarked;
