/**
 * Works out how a job that recurs can recompute only the keys or days whose inputs have changed.
 * Nothing here does I/O.
 */
@NullMarked
package io.stowage.coordinator.patch;

import org.jspecify.annotations.NullMarked;
