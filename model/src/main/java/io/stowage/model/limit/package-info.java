/** Resource limits on running work: the size of a row, temporary disk space, and cancellation. */
@NullMarked
package io.stowage.model.limit;

import org.jspecify.annotations.NullMarked;
