package io.stowage.coordinator.maintenance;

/**
 * An ordinary SQL statement that the system runs for itself.
 *
 * @param table the table that it changes. Two maintenance jobs never work on one table at once.
 */
public record MaintenanceJob(String table, String sql) {
  /** The statement {@code ALTER TABLE table action}. */
  public static MaintenanceJob alterTable(String table, String action) {
    return new MaintenanceJob(table, "ALTER TABLE " + quote(table) + " " + action);
  }

  /** A name as a quoted SQL identifier. */
  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
