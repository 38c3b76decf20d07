/** The catalog's time, which no single clock decides. */
@NullMarked
package io.stowage.catalog.time;

import org.jspecify.annotations.NullMarked;
