package io.stowage.columns.text;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** Translates a pattern of SIMILAR TO into a regular expression, as PostgreSQL does. */
public final class SimilarPattern {
  private SimilarPattern() {}

  /** Its only group is the part between two escaped double quotes, which SUBSTRING returns. */
  public static String toRegex(String pattern, String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new StowageException(
          SqlState.INVALID_ESCAPE_SEQUENCE,
          "the escape of SIMILAR TO must be one character, or empty");
    }
    int escapeCharacter = escape.isEmpty() ? -1 : escape.codePointAt(0);
    StringBuilder regex = new StringBuilder("^(?:");
    boolean isEscaped = false;
    boolean inBrackets = false;
    int quotes = 0;
    for (int character : pattern.codePoints().toArray()) {
      if (isEscaped) {
        regex.append(
            character == '"' && !inBrackets
                ? separator(quotes++)
                : "\\" + Character.toString(character));
        isEscaped = false;
      } else if (character == escapeCharacter) {
        isEscaped = true;
      } else if (inBrackets) {
        regex.append(character == '\\' ? "\\" : "").appendCodePoint(character);
        inBrackets = character != ']';
      } else {
        inBrackets = character == '[';
        regex.append(
            switch (character) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + (char) character;
              default -> Character.toString(character);
            });
      }
    }
    return regex.append(")$").toString();
  }

  private static String separator(int earlier) {
    if (earlier > 1) {
      throw new StowageException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "a pattern of SIMILAR TO may have two escaped double quotes at most");
    }
    return earlier == 0 ? "){1,1}?(" : "){1,1}(?:";
  }
}
