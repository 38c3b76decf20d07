/** Typed expressions over query-wide columns. All of them are deterministic. */
@NullMarked
package io.stowage.model.expr;

import org.jspecify.annotations.NullMarked;
