/**
 * Applies transformation rules, which add equivalent logical plans to the memo for the search to
 * choose among by cost. The rules themselves are in the sub-package {@code rules}.
 */
@NullMarked
package io.stowage.optimizer.transform;

import org.jspecify.annotations.NullMarked;
