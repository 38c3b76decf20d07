/** A member's folder, and the files that hold whole states of the catalog. */
@NullMarked
package io.stowage.catalog.disk;

import org.jspecify.annotations.NullMarked;
