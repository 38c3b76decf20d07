/** Follows a plan as it runs, and describes it with what was measured, as text or JSON. */
@NullMarked
package io.stowage.coordinator.progress;

import org.jspecify.annotations.NullMarked;
