/**
 * Joins, aggregates and windows that must repartition, each over an even key and over one with a
 * hot value.
 */
@NullMarked
package io.stowage.bench.skew;

import org.jspecify.annotations.NullMarked;
