/** The fixed set of benchmarks by which builds are compared. */
@NullMarked
package io.stowage.bench.scoreboard;

import org.jspecify.annotations.NullMarked;
