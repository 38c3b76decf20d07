/** Gets a stage's tasks run in spite of workers that die, stall or lose what they held. */
@NullMarked
package io.stowage.coordinator.dispatch;

import org.jspecify.annotations.NullMarked;
