/** Finds the partition that each row of a batch belongs to. */
@NullMarked
package io.stowage.columns.route;

import org.jspecify.annotations.NullMarked;
