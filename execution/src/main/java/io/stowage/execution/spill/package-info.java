/** Spill files and buffers for batches that do not fit in memory. */
@NullMarked
package io.stowage.execution.spill;

import org.jspecify.annotations.NullMarked;
