/** The processor time of each family of functions and statements, beside DuckDB's. */
@NullMarked
package io.stowage.bench.features;

import org.jspecify.annotations.NullMarked;
