/** DuckDB as the source of right answers, and the comparison of other answers with them. */
@NullMarked
package io.stowage.bench.reference;

import org.jspecify.annotations.NullMarked;
