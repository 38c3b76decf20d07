/** What production code gets in place of the calls that would leave the simulation. */
@NullMarked
package io.stowage.acceptance.simulation.twin;

import org.jspecify.annotations.NullMarked;
