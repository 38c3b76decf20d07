/** What the kernel is told, and what it tells, about the threads of a worker. */
@NullMarked
package io.stowage.worker.thread;

import org.jspecify.annotations.NullMarked;
