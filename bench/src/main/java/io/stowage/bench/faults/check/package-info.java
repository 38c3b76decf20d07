/**
 * Checks a recorded history against the promises. It uses only the history, and nothing else of the
 * test harness.
 */
@NullMarked
package io.stowage.bench.faults.check;

import org.jspecify.annotations.NullMarked;
