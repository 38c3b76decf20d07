/** Spark as a contestant. It runs in processes of its own, and none of its jars is needed here. */
@NullMarked
package io.stowage.bench.spark;

import org.jspecify.annotations.NullMarked;
