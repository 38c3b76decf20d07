/**
 * The protocol by which a restarted catalog member, whose disk may be old or empty, becomes a voter
 * again. It does no I/O, so the server and the simulation run the same code.
 */
@NullMarked
package io.stowage.catalog.rejoin;

import org.jspecify.annotations.NullMarked;
