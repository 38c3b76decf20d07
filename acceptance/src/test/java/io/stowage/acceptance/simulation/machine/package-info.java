/** Simulated time, processes, links and disks. */
@NullMarked
package io.stowage.acceptance.simulation.machine;

import org.jspecify.annotations.NullMarked;
