package io.stowage.coordinator.maintenance;

import io.stowage.model.table.SqlIdentifiers;

/**
 * An ordinary SQL statement that the system runs for itself.
 *
 * @param table the table that it changes. Two maintenance jobs never work on one table at once.
 */
public record MaintenanceJob(String table, String sql) {
  /** The statement {@code ALTER TABLE table action}. */
  public static MaintenanceJob alterTable(String table, String action) {
    return new MaintenanceJob(
        table, "ALTER TABLE " + SqlIdentifiers.quoteTable(table) + " " + action);
  }
}
