/**
 * Tables and their files, held compactly: immutable columns of numbers, with schemes and holder
 * lists shared.
 */
@NullMarked
package io.stowage.catalog.table;

import org.jspecify.annotations.NullMarked;
