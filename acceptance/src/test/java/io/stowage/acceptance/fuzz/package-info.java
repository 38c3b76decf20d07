/**
 * The differential fuzzer: random jobs over random layouts, under every planner, against DuckDB.
 */
@NullMarked
package io.stowage.acceptance.fuzz;

import org.jspecify.annotations.NullMarked;
