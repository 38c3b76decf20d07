/** Flow control, priorities and compression for the rows and files that a worker moves. */
@NullMarked
package io.stowage.worker.transfer;

import org.jspecify.annotations.NullMarked;
