/** Admission control: which jobs run now, which wait in the queue, and which are refused. */
@NullMarked
package io.stowage.coordinator.admission;

import org.jspecify.annotations.NullMarked;
