/**
 * Splits SQL text into tokens as PostgreSQL does, and reports errors with their position in the
 * text.
 */
@NullMarked
package io.stowage.sql.lexer;

import org.jspecify.annotations.NullMarked;
