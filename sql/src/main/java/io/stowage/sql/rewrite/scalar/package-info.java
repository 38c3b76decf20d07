/**
 * Analysis and simplification of scalar expressions: their simpler forms, the columns that they
 * read, and whether they can fail.
 */
@NullMarked
package io.stowage.sql.rewrite.scalar;

import org.jspecify.annotations.NullMarked;
