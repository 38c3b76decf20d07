/** Which partitions a scan's filter leaves worth reading. */
@NullMarked
package io.stowage.optimizer.prune;

import org.jspecify.annotations.NullMarked;
