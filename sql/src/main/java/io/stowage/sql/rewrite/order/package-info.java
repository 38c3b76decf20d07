/** Rules for the operators that sort: windows and limits. */
@NullMarked
package io.stowage.sql.rewrite.order;

import org.jspecify.annotations.NullMarked;
