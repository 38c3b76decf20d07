/**
 * Cluster membership: a coordinator's view of the nodes, their heartbeats, and failure detection.
 */
@NullMarked
package io.stowage.coordinator.membership;

import org.jspecify.annotations.NullMarked;
