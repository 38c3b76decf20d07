/** Runs benchmarks on Spark. It has its own processes, so this module needs none of its jars. */
@NullMarked
package io.stowage.bench.spark;

import org.jspecify.annotations.NullMarked;
