package io.stowage.columns.text;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.json.JsonbWriter;
import io.stowage.model.limit.ValueBuffer;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ValueTextFormat;
import java.nio.charset.StandardCharsets;

/** Writes SQL's values as {@code to_json} and {@code to_jsonb} do. It belongs to one thread. */
public final class JsonScalarWriter {
  private final DataType type;
  private final boolean normalized;
  private final FastValueFormatter usual = new FastValueFormatter();

  /** {@code normalized} says whether the result is part of a jsonb. */
  public JsonScalarWriter(DataType type, boolean normalized) {
    this.type = type;
    this.normalized = normalized;
  }

  /** The row must not be NULL. An instant is written in the current zone. */
  public void write(Vector values, int row, ValueBuffer out) {
    if (type.isText()) {
      TextVector texts = (TextVector) values;
      JsonbWriter.quote(texts.bytes(), texts.start(row), texts.end(row), out);
    } else if (type.equals(DataType.BOOLEAN)) {
      out.put(Boolean.toString(((LongVector) values).get(row) != 0));
    } else if (usual.tryFormat(values, row, type)) {
      writeFormatted(usual.bytes(), usual.length(), out);
    } else {
      byte[] text =
          ValueTextFormat.format(type, values.value(row, type)).getBytes(StandardCharsets.UTF_8);
      writeFormatted(text, text.length, out);
    }
  }

  private void writeFormatted(byte[] text, int length, ValueBuffer out) {
    boolean isNumber = type.isInteger() || type.isFloatingPoint() || type instanceof NumericType;
    if (type.kind() == DataType.Kind.TIMESTAMP || type.kind() == DataType.Kind.TIMESTAMPTZ) {
      writeTimestamp(text, length, out);
    } else if (!isNumber || text[length - 1] > '9') {
      // JSON has no NaN and no infinity.
      JsonbWriter.quote(text, 0, length, out);
    } else if (normalized && type.isFloatingPoint()) {
      JsonbWriter.write(JsonSpan.of(text, 0, length), JsonbWriter.Style.NORMAL, out);
    } else {
      out.put(text, 0, length);
    }
  }

  /** ISO 8601 has a T before the time, and minutes in every offset. */
  private static void writeTimestamp(byte[] text, int length, ValueBuffer out) {
    out.put('"');
    int time = length;
    for (int at = 0; at < length; at++) {
      time = text[at] == ' ' ? Math.min(time, at) : time;
      out.put(at == time ? 'T' : text[at]);
      boolean endsWord = at + 1 == length || text[at + 1] == ' ';
      if (at > time && endsWord && (text[at - 2] == '+' || text[at - 2] == '-')) {
        out.put(":00");
      }
    }
    out.put('"');
  }
}
