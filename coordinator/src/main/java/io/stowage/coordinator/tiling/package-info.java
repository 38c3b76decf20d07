/** Cuts a stage into tasks and seats each on a worker that holds what it reads. Pure functions. */
@NullMarked
package io.stowage.coordinator.tiling;

import org.jspecify.annotations.NullMarked;
