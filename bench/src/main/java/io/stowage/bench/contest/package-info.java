/** Compares several systems, which take turns at running the same jobs on the same cores. */
@NullMarked
package io.stowage.bench.contest;

import org.jspecify.annotations.NullMarked;
