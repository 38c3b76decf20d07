/** A worker as a node of a cluster. */
@NullMarked
package io.stowage.worker.node;

import org.jspecify.annotations.NullMarked;
