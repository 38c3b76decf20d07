package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.OptionalInt;

/**
 * VARCHAR or CHAR. The trailing spaces of a CHAR are shown, but do not count. A CHAR(n) is held
 * without them, so that its bytes can be compared. A CHAR of any length is held with them.
 *
 * @param padded whether it is a CHAR
 * @param length the most characters that a value has
 */
public record CharacterType(boolean padded, OptionalInt length) implements DataType {
  public static final CharacterType VARCHAR = new CharacterType(false, OptionalInt.empty());

  /** A CHAR of any length. */
  public static final CharacterType BPCHAR = new CharacterType(true, OptionalInt.empty());

  public CharacterType {
    if (length.orElse(1) < 1) {
      throw new IllegalArgumentException("no type has the length " + length.getAsInt());
    }
  }

  public static CharacterType varchar(int length) {
    return new CharacterType(false, OptionalInt.of(length));
  }

  public static CharacterType character(int length) {
    return new CharacterType(true, OptionalInt.of(length));
  }

  @Override
  public Kind kind() {
    return Kind.TEXT;
  }

  @Override
  public DataType heldAs() {
    return TEXT;
  }

  @Override
  public DataType unmodified() {
    return padded ? BPCHAR : VARCHAR;
  }

  /** A text as this type holds it. It may be too long by spaces, which are cut off. */
  public String fit(String text) {
    if (length.isEmpty()) {
      return text;
    }
    int most = length.getAsInt();
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    int characters = text.codePointCount(0, end);
    if (characters > most) {
      throw new StowageException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "a value is too long for type %s; shorten it, or use TEXT".formatted(this));
    }
    int spaces = padded ? 0 : Math.min(text.length() - end, most - characters);
    return text.substring(0, end + spaces);
  }

  @Override
  public String toString() {
    if (length.isEmpty()) {
      return padded ? "BPCHAR" : "VARCHAR";
    }
    return (padded ? "CHAR(" : "VARCHAR(") + length.getAsInt() + ")";
  }
}
