/** The limits that a thread's work is held to: the size of a row, and its job's cancellation. */
@NullMarked
package io.stowage.model.limit;

import org.jspecify.annotations.NullMarked;
