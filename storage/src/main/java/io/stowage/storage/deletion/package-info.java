/** Deletion vectors, which list the deleted rows of an immutable data file. */
@NullMarked
package io.stowage.storage.deletion;

import org.jspecify.annotations.NullMarked;
