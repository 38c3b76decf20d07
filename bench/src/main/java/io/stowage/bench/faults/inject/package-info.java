/** Injects faults into the processes, folders and sockets of a cluster on this machine. */
@NullMarked
package io.stowage.bench.faults.inject;

import org.jspecify.annotations.NullMarked;
