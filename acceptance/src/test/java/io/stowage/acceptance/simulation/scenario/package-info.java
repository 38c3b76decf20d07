/**
 * One simulated run: a cluster, its clients, the injected faults, and the checks of its promises.
 */
@NullMarked
package io.stowage.acceptance.simulation.scenario;

import org.jspecify.annotations.NullMarked;
