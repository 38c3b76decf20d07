/**
 * The system tables. Their rows are read from the catalog and inlined into a query as constants.
 */
@NullMarked
package io.stowage.coordinator.systemtables;

import org.jspecify.annotations.NullMarked;
