/** A worker without its sockets: attempts, their tasks, and the answers to every call. */
@NullMarked
package io.stowage.worker.core;

import org.jspecify.annotations.NullMarked;
