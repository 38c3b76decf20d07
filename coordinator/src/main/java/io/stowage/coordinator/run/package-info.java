/**
 * Runs a checked plan stage by stage, adapting what remains to what was measured, within the byte
 * bound.
 */
@NullMarked
package io.stowage.coordinator.run;

import org.jspecify.annotations.NullMarked;
