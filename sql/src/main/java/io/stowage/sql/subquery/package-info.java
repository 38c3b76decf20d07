/** Subqueries as ordinary joins, with SQL's rules for NULLs and for empty results. */
@NullMarked
package io.stowage.sql.subquery;

import org.jspecify.annotations.NullMarked;
