package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Errors that name a CSV file and a line of it. */
final class CsvErrors {
  private CsvErrors() {}

  static StowageException format(String url, long line, String problem) {
    return at(url, line, new StowageException(SqlState.BAD_COPY_FILE_FORMAT, problem));
  }

  static StowageException at(String url, long line, StowageException cause) {
    return new StowageException(
        cause.state(), "%s, line %d: %s".formatted(url, line, cause.getMessage()), cause);
  }

  static StowageException at(String url, long line, String column, StowageException cause) {
    return new StowageException(
        cause.state(),
        "%s, line %d, column %s: %s".formatted(url, line, column, cause.getMessage()),
        cause);
  }

  /** Bytes that the file's encoding cannot have reach the check for UTF-8 as zero bytes. */
  static StowageException encoding(Charset encoding, StowageException notUtf8) {
    String problem =
        encoding.equals(StandardCharsets.UTF_8)
            ? String.valueOf(notUtf8.getMessage())
            : "invalid byte sequence for encoding \"%s\"".formatted(encoding);
    return new StowageException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        problem + "; if the file has another encoding, name it, as in encoding => 'windows-1252'");
  }
}
