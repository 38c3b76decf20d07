package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Reads and writes the text of an array of one dimension, such as {@code {1,NULL,"a \"b\""}}. An
 * element that is NULL has no text.
 */
public final class PgArrayText {
  private static final String SPACE = " \t\n\r\013\f";
  private static final String SPECIAL = SPACE + "{},\"\\";

  private final String text;
  private int next;

  private PgArrayText(String text) {
    this.text = text;
  }

  public static List<Optional<String>> parse(String text) {
    List<Optional<String>> elements = new ArrayList<>();
    forEach(text, elements::add);
    return elements;
  }

  static void forEach(String text, Consumer<Optional<String>> action) {
    new PgArrayText(text).array(action);
  }

  public static String format(List<Optional<String>> elements) {
    return elements.stream()
        .map(element -> element.map(PgArrayText::quoteIfNeeded).orElse("NULL"))
        .collect(Collectors.joining(",", "{", "}"));
  }

  static String quoteIfNeeded(String element) {
    boolean plain =
        !element.isEmpty()
            && !element.equalsIgnoreCase("null")
            && element.chars().allMatch(letter -> SPECIAL.indexOf(letter) < 0);
    return plain ? element : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private void array(Consumer<Optional<String>> action) {
    require(accept('{'));
    if (!accept('}')) {
      do {
        action.accept(element());
      } while (accept(','));
      require(accept('}'));
    }
    skipSpace();
    require(next == text.length());
  }

  private Optional<String> element() {
    if (accept('{')) {
      throw ArrayType.severalDimensions();
    }
    return accept('"') ? Optional.of(quoted()) : unquoted();
  }

  private String quoted() {
    StringBuilder element = new StringBuilder();
    for (char letter = take(); letter != '"'; letter = take()) {
      element.append(letter == '\\' ? take() : letter);
    }
    return element.toString();
  }

  /** Space at its end is dropped, unless it is escaped. */
  private Optional<String> unquoted() {
    StringBuilder element = new StringBuilder();
    int length = 0;
    boolean escaped = false;
    for (char letter = take(); letter != ',' && letter != '}'; letter = take()) {
      require(letter != '"' && letter != '{');
      escaped |= letter == '\\';
      element.append(letter == '\\' ? take() : letter);
      length = SPACE.indexOf(letter) < 0 ? element.length() : length;
    }
    next--;
    require(length > 0);
    String value = element.substring(0, length);
    return !escaped && value.equalsIgnoreCase("null") ? Optional.empty() : Optional.of(value);
  }

  private char take() {
    require(next < text.length());
    return text.charAt(next++);
  }

  private boolean accept(char symbol) {
    skipSpace();
    boolean found = next < text.length() && text.charAt(next) == symbol;
    next += found ? 1 : 0;
    return found;
  }

  private void skipSpace() {
    while (next < text.length() && SPACE.indexOf(text.charAt(next)) >= 0) {
      next++;
    }
  }

  private void require(boolean wellFormed) {
    if (!wellFormed) {
      throw new StowageException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the text of an array is malformed at character %d; write it as in '{1,2}'"
              .formatted(next + 1));
    }
  }
}
