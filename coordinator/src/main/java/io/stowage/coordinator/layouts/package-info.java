/**
 * Decides, from the measured exchanges of past jobs, which second layouts to build, refresh and
 * drop.
 */
@NullMarked
package io.stowage.coordinator.layouts;

import org.jspecify.annotations.NullMarked;
