/** From Calcite's relational operators to ours, giving each expression its real type on the way. */
@NullMarked
package io.stowage.sql.lower;

import org.jspecify.annotations.NullMarked;
