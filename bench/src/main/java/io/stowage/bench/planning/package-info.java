/**
 * How long it takes to get from SQL text to a checked plan, for jobs of many shapes on a large
 * cluster.
 */
@NullMarked
package io.stowage.bench.planning;

import org.jspecify.annotations.NullMarked;
