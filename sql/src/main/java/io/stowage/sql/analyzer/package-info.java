/**
 * Turns a syntax tree into a logical plan. It resolves names by PostgreSQL's scoping rules, and
 * plans grouping and windows.
 */
@NullMarked
package io.stowage.sql.analyzer;

import org.jspecify.annotations.NullMarked;
