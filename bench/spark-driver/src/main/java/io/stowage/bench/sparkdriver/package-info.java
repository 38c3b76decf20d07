/** What runs inside Spark's processes when Spark competes in a benchmark. */
@NullMarked
package io.stowage.bench.sparkdriver;

import org.jspecify.annotations.NullMarked;
