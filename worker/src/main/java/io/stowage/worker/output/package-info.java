/**
 * Task outputs, which are kept on the worker that produced them, and are split into shuffle
 * partitions when a reader first asks.
 */
@NullMarked
package io.stowage.worker.output;

import org.jspecify.annotations.NullMarked;
