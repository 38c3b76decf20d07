/**
 * Keeps every file intact, on enough machines, and on its own copyset: repair, rebalancing and
 * scrubbing.
 */
@NullMarked
package io.stowage.coordinator.repair;

import org.jspecify.annotations.NullMarked;
