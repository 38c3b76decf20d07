/**
 * Evaluates expressions a batch at a time. A row that a condition has excluded is never computed,
 * so it raises no error.
 */
@NullMarked
package io.stowage.columns.expression;

import org.jspecify.annotations.NullMarked;
