package io.stowage.storage.format;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;

/**
 * The NULL count, minimum and maximum of one field in a page or row group. Values are compared in
 * SQL's order, so a NaN is the maximum.
 *
 * @param values how many rows are not NULL
 * @param min NULL, as is {@code max}, if there are no values or a bound would be too long to keep
 */
public record Bounds(long nulls, long values, Value min, Value max) {
  public static final Bounds EMPTY = unknown(0, 0);

  public static Bounds unknown(long nulls, long values) {
    return new Bounds(nulls, values, Value.NULL, Value.NULL);
  }

  public static Bounds of(Value constant) {
    return constant instanceof Value.Null ? unknown(1, 0) : new Bounds(0, 1, constant, constant);
  }

  public boolean isKnown() {
    return !(min instanceof Value.Null);
  }

  public Bounds plus(Bounds other) {
    long allNulls = nulls + other.nulls;
    long allValues = values + other.values;
    if (values == 0 || other.values == 0) {
      Bounds either = values == 0 ? other : this;
      return new Bounds(allNulls, allValues, either.min, either.max);
    }
    if (!isKnown() || !other.isKnown()) {
      return unknown(allNulls, allValues);
    }
    return new Bounds(
        allNulls,
        allValues,
        Value.compare(min, other.min) <= 0 ? min : other.min,
        Value.compare(max, other.max) >= 0 ? max : other.max);
  }

  void write(DataType type, ByteSink out) {
    out.putVarint(nulls);
    out.putVarint(values << 1 | (isKnown() ? 1 : 0));
    if (isKnown()) {
      out.putSized(PlainValue.encode(type, min));
      out.putSized(PlainValue.encode(type, max));
    }
  }

  static Bounds read(DataType type, ByteSource in) {
    long nulls = in.takeVarint();
    long marked = in.takeVarint();
    if ((marked & 1) == 0) {
      return unknown(nulls, marked >>> 1);
    }
    Value min = PlainValue.decode(type, in.takeSized());
    return new Bounds(nulls, marked >>> 1, min, PlainValue.decode(type, in.takeSized()));
  }
}
