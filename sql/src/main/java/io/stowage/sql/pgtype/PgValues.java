package io.stowage.sql.pgtype;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DataType;
import io.stowage.model.type.PgArrayText;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts between the values of {@link PgType}s, arrays included, and Java's objects. */
public final class PgValues {
  private PgValues() {}

  /** The value for null, a boolean, an integer, an Optional or List of those, or else a text. */
  public static Value of(@Nullable Object object) {
    return switch (object) {
      case null -> Value.NULL;
      case Value value -> value;
      case Boolean truth -> Value.of(truth);
      case Number whole -> new Value.Whole(whole.longValue());
      case Optional<?> optional -> of(optional.orElse(null));
      case List<?> list -> array(list.stream().map(each -> Optional.of(each.toString())).toList());
      default -> new Value.Text(object.toString());
    };
  }

  /** The text of a value, or nothing for NULL. */
  public static Optional<String> text(PgType type, Value value) {
    return value instanceof Value.Null
        ? Optional.empty()
        : Optional.of(ValueTextFormat.format(type.dataType(), value));
  }

  /** An array of this type with these elements. */
  public static Value array(PgType type, List<Value> elements) {
    return array(elements.stream().map(element -> text(type.element(), element)).toList());
  }

  /** The elements of an array. One that is NULL has none. */
  public static List<Value> elements(PgType type, Value array) {
    DataType element = type.element().dataType();
    return text(type, array).map(PgArrayText::parse).orElse(List.of()).stream()
        .map(text -> text.map(known -> ValueTextFormat.parse(element, known)).orElse(Value.NULL))
        .toList();
  }

  public static long whole(Value value) {
    return ((Value.Whole) value).value();
  }

  public static String string(Value value) {
    return ((Value.Text) value).value();
  }

  private static Value array(List<Optional<String>> elements) {
    String text = PgArrayText.format(elements);
    RowSizeAndCancellationGuard guard = RowSizeAndCancellationGuard.current();
    if (text.length() > guard.rowBytes()) {
      throw guard.exceededBy("an array");
    }
    return new Value.Text(text);
  }
}
