/** Rows as clients write and read them. */
@NullMarked
package io.stowage.worker.text;

import org.jspecify.annotations.NullMarked;
