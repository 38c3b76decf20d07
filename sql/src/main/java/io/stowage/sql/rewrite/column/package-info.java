/** Rules that leave each column computed once, under one id, and only if it is read. */
@NullMarked
package io.stowage.sql.rewrite.column;

import org.jspecify.annotations.NullMarked;
