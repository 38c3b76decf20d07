/** The threads on which a worker computes. */
@NullMarked
package io.stowage.worker.slot;

import org.jspecify.annotations.NullMarked;
