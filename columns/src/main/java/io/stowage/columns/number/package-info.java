/** Arithmetic on vectors without NULLs: exact for integers and DECIMALs, checked for DOUBLEs. */
@NullMarked
package io.stowage.columns.number;

import org.jspecify.annotations.NullMarked;
