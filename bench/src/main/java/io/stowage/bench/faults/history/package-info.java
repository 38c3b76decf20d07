/** The record of a run: all that the harness writes down, and all that the checker knows. */
@NullMarked
package io.stowage.bench.faults.history;

import org.jspecify.annotations.NullMarked;
