/** Rewrites a correct but raw logical plan into the one that the optimizer starts from. */
@NullMarked
package io.stowage.sql.rewrite;

import org.jspecify.annotations.NullMarked;
