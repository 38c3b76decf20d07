/** Reduces what scans read, by partition pruning and by the key ranges of joins. */
@NullMarked
package io.stowage.optimizer.prune;

import org.jspecify.annotations.NullMarked;
