/** Copies of files: sending them, taking them in, and seeing a task's files onto two machines. */
@NullMarked
package io.stowage.worker.replica;

import org.jspecify.annotations.NullMarked;
