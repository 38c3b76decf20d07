/** TPC-H's tables and its 22 queries, as a workload. */
@NullMarked
package io.stowage.bench.tpch;

import org.jspecify.annotations.NullMarked;
