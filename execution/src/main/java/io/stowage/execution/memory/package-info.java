/** Who may hold how much of a worker's memory. */
@NullMarked
package io.stowage.execution.memory;

import org.jspecify.annotations.NullMarked;
