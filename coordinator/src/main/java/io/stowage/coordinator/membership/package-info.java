/**
 * Who is in the cluster: a coordinator's view of the nodes, and its part in declaring them dead.
 */
@NullMarked
package io.stowage.coordinator.membership;

import org.jspecify.annotations.NullMarked;
