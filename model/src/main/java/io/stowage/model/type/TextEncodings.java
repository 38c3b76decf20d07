package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.Charset;

/** The encodings that a user may name for a file. */
public final class TextEncodings {
  private TextEncodings() {}

  /** Takes the usual names, and PostgreSQL's for Windows' code pages, such as WIN1252. */
  public static Charset named(String name) {
    try {
      return Charset.forName(name.replaceFirst("(?i)^win(?=\\d+$)", "windows-"));
    } catch (IllegalArgumentException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "there is no encoding \"%s\"; some are UTF-8, UTF-16, windows-1252 and Shift_JIS"
              .formatted(name),
          e);
    }
  }
}
