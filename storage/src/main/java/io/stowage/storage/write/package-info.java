/** Turns batches into files, checking that their rows follow the table's layout. */
@NullMarked
package io.stowage.storage.write;

import org.jspecify.annotations.NullMarked;
