/**
 * Builds grouping sets, DISTINCT aggregates, percentiles, set operations and windows from the few
 * logical operators.
 */
@NullMarked
package io.stowage.sql.planbuilder;

import org.jspecify.annotations.NullMarked;
