/** JMH benchmarks of single kernels: {@code ./stowage bench kernels [PATTERN...]}. */
@NullMarked
package io.stowage.bench.kernels;

import org.jspecify.annotations.NullMarked;
