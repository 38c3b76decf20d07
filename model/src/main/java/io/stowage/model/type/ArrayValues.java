package io.stowage.model.type;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.limit.ValueBuffer;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Arrays as {@link Value}s, and their text. */
public final class ArrayValues {
  private ArrayValues() {}

  public static Value of(List<Value> elements) {
    ArrayWriter array = new ArrayWriter();
    elements.forEach(array::add);
    return array.value();
  }

  /** The elements of an array that is not NULL, each read when it is asked for. */
  public static Stream<Value> elements(ArrayType type, Value array) {
    return Stream.iterate(ArrayCursor.of(array), ArrayCursor::next, cursor -> cursor)
        .map(cursor -> cursor.value(type.element()));
  }

  /** Whether these bytes, which came from a client, are how some array of the type is held. */
  public static boolean isValid(DataType type, Value array) {
    ArrayType held = (ArrayType) type.heldAs();
    try {
      return parse(held, format(held, array)).equals(array);
    } catch (RuntimeException _) {
      // Arbitrary bytes can fail in any of the elements' readers.
      return false;
    }
  }

  static Value parse(ArrayType type, String text) {
    ArrayWriter array = new ArrayWriter();
    PgArrayText.forEach(
        text,
        element ->
            array.add(
                element
                    .map(known -> ValueTextFormat.parse(type.element(), known))
                    .orElse(Value.NULL)));
    return array.value();
  }

  static Value fit(ArrayType type, Value held) {
    if (type.equals(type.heldAs()) || held instanceof Value.Null) {
      return held;
    }
    ArrayWriter array = new ArrayWriter();
    elements(type, held)
        .forEach(element -> array.add(ValueTextFormat.fit(type.element(), element)));
    return array.value();
  }

  static String format(ArrayType type, Value array) {
    ValueBuffer text = new ValueBuffer("the text of an array");
    text.put('{');
    for (ArrayCursor element = ArrayCursor.of(array); element.next(); ) {
      text.put(
          element.isNull()
              ? "NULL"
              : PgArrayText.quoteIfNeeded(shown(type.element(), element.value(type.element()))));
      if (element.hasNext()) {
        text.put(',');
      }
    }
    text.put('}');
    return text.toString();
  }

  /** A CHAR(n) is held without its trailing spaces. */
  private static String shown(DataType type, Value element) {
    String text = ValueTextFormat.format(type, element);
    if (type instanceof CharacterType(boolean padded, OptionalInt length) && padded) {
      long spaces = (long) length.orElse(0) - text.codePointCount(0, text.length());
      return text + " ".repeat(Math.clamp(spaces, 0, RowSizeAndCancellationGuard.MAX_ROW_BYTES));
    }
    return text;
  }
}
