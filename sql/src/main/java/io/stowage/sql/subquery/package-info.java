/**
 * Subqueries as ordinary joins, with SQL's rules for NULLs and for empty results. The binder leaves
 * them in its expressions as {@link io.stowage.sql.subquery.SubqueryPlaceholders}, and the {@link
 * io.stowage.sql.subquery.SubqueryDecorrelator} takes them out.
 */
@NullMarked
package io.stowage.sql.subquery;

import org.jspecify.annotations.NullMarked;
