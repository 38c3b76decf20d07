package io.stowage.columns.function;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorBuilder;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.model.type.ValueTextFormat;

/**
 * Makes values of the type that another is {@linkplain DataType#heldAs held as} into values of that
 * other type. It cuts spaces off a text, checks or normalizes JSON, and rounds seconds.
 */
public final class DeclaredTypeFitter {
  private DeclaredTypeFitter() {}

  /** The values may include NULLs. */
  public static Vector fit(Vector values, DataType type) {
    if (type.equals(type.heldAs())) {
      return values;
    }
    if (type.isJson()) {
      return JsonFunctions.fit((TextVector) values, type);
    }
    if (type instanceof CharacterType character) {
      return fitTexts((TextVector) values, character);
    }
    if (type instanceof RoundedTimeType time && values instanceof LongVector longs) {
      return LongVector.generate(
              values.size(), row -> values.isNull(row) ? 0 : time.round(longs.values()[row]))
          .withNulls(values.nulls());
    }
    VectorBuilder out = VectorBuilder.of(type, values.size());
    for (int row = 0; row < values.size(); row++) {
      RowSizeAndCancellationGuard.checkCancelled();
      out.append(ValueTextFormat.fit(type, values.value(row, type)));
    }
    return out.build();
  }

  private static Vector fitTexts(TextVector texts, CharacterType type) {
    int row = 0;
    while (row < texts.size() && fits(texts, row, type)) {
      row++;
    }
    if (row == texts.size()) {
      return texts;
    }
    var out = new TextVectorBuilder(texts.size(), texts.totalLength());
    for (row = 0; row < texts.size(); row++) {
      if (fits(texts, row, type)) {
        out.appendRow(texts, row);
      } else {
        out.append(type.fit(texts.string(row)));
      }
    }
    return out.build();
  }

  /** Whether its bytes alone show that a text stays as it is. */
  private static boolean fits(TextVector texts, int row, CharacterType type) {
    int length = texts.length(row);
    return texts.isNull(row)
        || length == 0
        || type.length().isEmpty()
        || (length <= type.length().getAsInt()
            && !(type.padded() && texts.bytes()[texts.end(row) - 1] == ' '));
  }
}
