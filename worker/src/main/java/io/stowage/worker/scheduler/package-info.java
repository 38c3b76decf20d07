/** Shares a worker's cores among tasks, which yield at their checkpoints. */
@NullMarked
package io.stowage.worker.scheduler;

import org.jspecify.annotations.NullMarked;
