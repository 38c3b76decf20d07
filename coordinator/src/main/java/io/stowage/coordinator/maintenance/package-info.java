/**
 * Background jobs, such as compaction, that the longest-serving coordinator runs as the user {@code
 * system} at low priority.
 */
@NullMarked
package io.stowage.coordinator.maintenance;

import org.jspecify.annotations.NullMarked;
