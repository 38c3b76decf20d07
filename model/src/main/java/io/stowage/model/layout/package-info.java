/** Layouts: which partition a row belongs to, and how a table's rows are partitioned and sorted. */
@NullMarked
package io.stowage.model.layout;

import org.jspecify.annotations.NullMarked;
