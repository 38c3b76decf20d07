/** A coordinator as one running process. */
@NullMarked
package io.stowage.coordinator.node;

import org.jspecify.annotations.NullMarked;
