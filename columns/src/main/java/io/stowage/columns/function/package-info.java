/**
 * Binds each strict scalar function to a kernel, a loop over vectors that never has to handle NULL
 * arguments.
 */
@NullMarked
package io.stowage.columns.function;

import org.jspecify.annotations.NullMarked;
