/**
 * The system tables. Their rows are read from the catalog and inlined into a query as constants.
 */
@NullMarked
package io.stowage.coordinator.system;

import org.jspecify.annotations.NullMarked;
