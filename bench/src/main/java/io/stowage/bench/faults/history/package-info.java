/**
 * The recorded history of a fault test. It is all that the harness writes, and all that the checker
 * reads.
 */
@NullMarked
package io.stowage.bench.faults.history;

import org.jspecify.annotations.NullMarked;
