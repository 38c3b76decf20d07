/** SQL's richer operations, built from the few logical operators. */
@NullMarked
package io.stowage.sql.build;

import org.jspecify.annotations.NullMarked;
