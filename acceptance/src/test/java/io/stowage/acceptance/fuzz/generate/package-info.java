/**
 * Generates random tables, layouts and SQL. Operators prefer keys that a stored layout matches, or
 * nearly matches.
 */
@NullMarked
package io.stowage.acceptance.fuzz.generate;

import org.jspecify.annotations.NullMarked;
