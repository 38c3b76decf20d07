/** The state machine on Apache Ratis, which speaks through the cluster's own transport. */
@NullMarked
package io.stowage.catalog.raft;

import org.jspecify.annotations.NullMarked;
