/** Keeps long lists of files outside the heap. */
@NullMarked
package io.stowage.catalog.paging;

import org.jspecify.annotations.NullMarked;
