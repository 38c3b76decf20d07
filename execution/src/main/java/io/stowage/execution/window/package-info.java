/** Window functions over rows that are already grouped and sorted. */
@NullMarked
package io.stowage.execution.window;

import org.jspecify.annotations.NullMarked;
