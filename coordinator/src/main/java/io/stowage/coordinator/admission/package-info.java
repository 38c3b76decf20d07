/** Who may run now, who waits, and who is turned away. */
@NullMarked
package io.stowage.coordinator.admission;

import org.jspecify.annotations.NullMarked;
