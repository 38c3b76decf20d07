/**
 * The input of COPY FROM: spooled to the coordinator's disk, split at record boundaries, and parsed
 * by the workers.
 */
@NullMarked
package io.stowage.coordinator.copy;

import org.jspecify.annotations.NullMarked;
