/**
 * From a syntax tree to a logical plan: names by PostgreSQL's scoping rules, grouping and windows.
 */
@NullMarked
package io.stowage.sql.analyzer;

import org.jspecify.annotations.NullMarked;
