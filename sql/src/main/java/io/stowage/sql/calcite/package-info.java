/**
 * Names, scopes and relational structure, by Calcite. It is told that every value is a BIGINT and
 * is shown every expression as an opaque call, so it can neither mistype nor rewrite one.
 */
@NullMarked
package io.stowage.sql.calcite;

import org.jspecify.annotations.NullMarked;
