/** Identifies the catalog that a node belongs to, and stores that in the node's folder. */
@NullMarked
package io.stowage.protocol.origin;

import org.jspecify.annotations.NullMarked;
