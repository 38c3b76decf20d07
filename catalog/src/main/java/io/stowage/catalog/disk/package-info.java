/**
 * A catalog member's data folder, and the snapshot and backup files that hold a whole state of the
 * catalog.
 */
@NullMarked
package io.stowage.catalog.disk;

import org.jspecify.annotations.NullMarked;
