package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Map;
import java.util.Optional;

/**
 * What one plan reads and writes outside the cluster.
 *
 * @param tables by name
 * @param sink takes the rows of the plan's write in place of a table
 */
public record ExternalData(Map<String, ExternalTable> tables, Optional<ExternalSink> sink) {
  public static final ExternalData NONE = new ExternalData(Map.of(), Optional.empty());

  /**
   * What a task's error means. One about the rows may come from acting on a false claim that
   * another task had yet to find out, so it counts only in an attempt that relies on none.
   */
  public StowageException meaningOf(StowageException error) {
    boolean isAboutRows = error.state().code().matches("2[123]...|54000");
    return isAboutRows && tables.values().stream().anyMatch(ExternalTable::makesClaims)
        ? new StowageException(SqlState.FALSE_FILE_CLAIM, String.valueOf(error.getMessage()), error)
        : error;
  }
}
