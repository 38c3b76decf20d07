/**
 * Catalog members: the production rejoin protocol and state machine, with a textbook Raft in place
 * of Ratis.
 */
@NullMarked
package io.stowage.acceptance.simulation.catalog;

import org.jspecify.annotations.NullMarked;
