/** Rules that move conditions toward the scans, and draw conclusions from them on the way. */
@NullMarked
package io.stowage.sql.rewrite.filter;

import org.jspecify.annotations.NullMarked;
