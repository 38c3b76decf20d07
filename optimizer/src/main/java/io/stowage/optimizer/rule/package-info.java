/**
 * For each logical operator, the algorithms that compute it: what each needs of its inputs, and
 * what it delivers.
 */
@NullMarked
package io.stowage.optimizer.rule;

import org.jspecify.annotations.NullMarked;
