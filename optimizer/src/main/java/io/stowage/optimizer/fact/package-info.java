/**
 * What is true of an operator's rows under every plan: equalities, constants, dependencies and
 * keys.
 */
@NullMarked
package io.stowage.optimizer.fact;

import org.jspecify.annotations.NullMarked;
