/** The proleptic Gregorian calendar, on days and microseconds since 1970. */
@NullMarked
package io.stowage.columns.time;

import org.jspecify.annotations.NullMarked;
