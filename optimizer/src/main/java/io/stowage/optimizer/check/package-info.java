/** Accepts or rejects a finished plan, by reasoning that shares no code with the search. */
@NullMarked
package io.stowage.optimizer.check;

import org.jspecify.annotations.NullMarked;
