/** Replicates the catalog's state machine with Apache Ratis, over the cluster's own transport. */
@NullMarked
package io.stowage.catalog.raft;

import org.jspecify.annotations.NullMarked;
