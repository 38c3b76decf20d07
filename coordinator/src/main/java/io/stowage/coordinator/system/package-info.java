/**
 * The system tables, which are read from the catalog and written into a query as its own values.
 */
@NullMarked
package io.stowage.coordinator.system;

import org.jspecify.annotations.NullMarked;
