/**
 * One run: a cluster, its clients, the faults that strike it, and the promises that it is held to.
 */
@NullMarked
package io.stowage.acceptance.simulation.scenario;

import org.jspecify.annotations.NullMarked;
