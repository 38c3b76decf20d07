/** The one encoding of columns as pages, for stored files, spills and exchanges. */
@NullMarked
package io.stowage.columns.codec;

import org.jspecify.annotations.NullMarked;
