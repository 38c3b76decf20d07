/**
 * The core of a worker, without sockets: job attempts, their tasks, and the implementation of every
 * call.
 */
@NullMarked
package io.stowage.worker.core;

import org.jspecify.annotations.NullMarked;
