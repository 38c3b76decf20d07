/** TPC-DS's tables and its 99 queries, as a workload. */
@NullMarked
package io.stowage.bench.tpcds;

import org.jspecify.annotations.NullMarked;
