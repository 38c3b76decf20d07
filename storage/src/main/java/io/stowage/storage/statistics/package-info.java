/** What the optimizer wants to know of a field, gathered while it is written. */
@NullMarked
package io.stowage.storage.statistics;

import org.jspecify.annotations.NullMarked;
