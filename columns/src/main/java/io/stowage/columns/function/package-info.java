/** Binds each strict scalar function to a kernel, which never has to think of NULL arguments. */
@NullMarked
package io.stowage.columns.function;

import org.jspecify.annotations.NullMarked;
