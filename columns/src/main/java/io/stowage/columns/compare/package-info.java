/** Order and equality of keys, with PostgreSQL's meaning: the C collation, one zero and one NaN. */
@NullMarked
package io.stowage.columns.compare;

import org.jspecify.annotations.NullMarked;
