/** Holds a record against the promises. It sees nothing of the harness but the record. */
@NullMarked
package io.stowage.bench.faults.check;

import org.jspecify.annotations.NullMarked;
