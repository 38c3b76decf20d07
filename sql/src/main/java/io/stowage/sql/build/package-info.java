/** SQL's richer operations, built from the few logical operators. Nothing here knows Calcite. */
@NullMarked
package io.stowage.sql.build;

import org.jspecify.annotations.NullMarked;
