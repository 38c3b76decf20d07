/**
 * The input of a COPY FROM: kept on the coordinator's disk, cut into whole records, and parsed by
 * workers.
 */
@NullMarked
package io.stowage.coordinator.copy;

import org.jspecify.annotations.NullMarked;
