/** Keeping every file whole, on enough machines and at home: repair, rebalancing and the scrub. */
@NullMarked
package io.stowage.coordinator.repair;

import org.jspecify.annotations.NullMarked;
