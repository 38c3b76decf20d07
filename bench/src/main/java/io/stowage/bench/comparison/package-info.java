/** Compares several systems, which take turns at running the same jobs on the same cores. */
@NullMarked
package io.stowage.bench.comparison;

import org.jspecify.annotations.NullMarked;
