/**
 * A whole cluster in one thread, with every choice drawn from a seed. Production nodes run as they
 * are; only their threads, clocks, sockets and disks are replaced, as their classes load.
 */
@NullMarked
package io.stowage.acceptance.simulation;

import org.jspecify.annotations.NullMarked;
