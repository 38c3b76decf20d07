/** A cluster of workers in one process, for tests of everything above them. */
@NullMarked
package io.stowage.worker.local;

import org.jspecify.annotations.NullMarked;
