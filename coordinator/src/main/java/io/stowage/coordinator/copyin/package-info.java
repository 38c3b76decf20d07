/**
 * The input of COPY FROM: spooled to the coordinator's disk, split at record boundaries, and parsed
 * by the workers.
 */
@NullMarked
package io.stowage.coordinator.copyin;

import org.jspecify.annotations.NullMarked;
