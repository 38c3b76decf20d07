/** A statement as a client ordered it: by whom, on what terms, and how it is called off. */
@NullMarked
package io.stowage.coordinator.order;

import org.jspecify.annotations.NullMarked;
