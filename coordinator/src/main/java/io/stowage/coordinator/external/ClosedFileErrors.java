package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/**
 * An error about a file quotes its values, which may be of a row that a view hides. So a user who
 * may read the file only through the view gets just the error's code.
 *
 * @param locations the URLs under which such files lie
 */
public record ClosedFileErrors(List<String> locations) {
  /** An error that names no such file is the statement's own, and stays as it is. */
  public StowageException screen(StowageException error) {
    return locations.stream().anyMatch(String.valueOf(error.getMessage())::contains)
        ? withoutValues(error)
        : error;
  }

  static StowageException withoutValues(StowageException error) {
    boolean isAboutContents =
        error.state().code().matches("(22|42)...")
            && error.state() != SqlState.INSUFFICIENT_PRIVILEGE;
    return isAboutContents
        ? new StowageException(
            error.state(),
            "a file of a view cannot be read; ask the view's owner, who gets the details from the same query")
        : error;
  }
}
