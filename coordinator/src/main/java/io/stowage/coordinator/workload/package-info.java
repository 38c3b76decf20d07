/**
 * What past jobs show about layouts: the table scans that they exchanged, and the second layouts
 * that they read.
 */
@NullMarked
package io.stowage.coordinator.workload;

import org.jspecify.annotations.NullMarked;
