/** Measures how the speed of loading files grows with the workers. */
@NullMarked
package io.stowage.bench.loading;

import org.jspecify.annotations.NullMarked;
