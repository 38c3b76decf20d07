/**
 * Shims, which production code calls in place of the methods that would use real time, threads,
 * sockets or disks.
 */
@NullMarked
package io.stowage.acceptance.simulation.shim;

import org.jspecify.annotations.NullMarked;
