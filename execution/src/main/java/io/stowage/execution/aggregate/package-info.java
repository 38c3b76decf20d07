/** Grouped and keyless aggregation: the operators, and the accumulators that hold their states. */
@NullMarked
package io.stowage.execution.aggregate;

import org.jspecify.annotations.NullMarked;
