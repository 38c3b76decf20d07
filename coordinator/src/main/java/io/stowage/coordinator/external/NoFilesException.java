package io.stowage.coordinator.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * A listing has succeeded and found nothing. Other errors of its state say nothing of the files.
 */
final class NoFilesException extends StowageException {
  NoFilesException(String url) {
    super(SqlState.UNDEFINED_FILE, url + " does not exist, or has no files");
  }
}
