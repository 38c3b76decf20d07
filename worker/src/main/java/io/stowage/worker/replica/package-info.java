/**
 * Replicas of files: sending them, receiving them, and making sure that a task's files reach two
 * machines.
 */
@NullMarked
package io.stowage.worker.replica;

import org.jspecify.annotations.NullMarked;
