/**
 * A worker's membership in the cluster: registration, heartbeats, and deleting the files that the
 * catalog declares dead.
 */
@NullMarked
package io.stowage.worker.membership;

import org.jspecify.annotations.NullMarked;
