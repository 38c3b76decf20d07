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
public record MinMaxStatistics(long nulls, long values, Value min, Value max) {
  public static final MinMaxStatistics EMPTY = unknown(0, 0);

  public static MinMaxStatistics unknown(long nulls, long values) {
    return new MinMaxStatistics(nulls, values, Value.NULL, Value.NULL);
  }

  public static MinMaxStatistics of(Value constant) {
    return constant instanceof Value.Null
        ? unknown(1, 0)
        : new MinMaxStatistics(0, 1, constant, constant);
  }

  public boolean isKnown() {
    return !(min instanceof Value.Null);
  }

  public MinMaxStatistics plus(MinMaxStatistics other) {
    long allNulls = nulls + other.nulls;
    long allValues = values + other.values;
    if (values == 0 || other.values == 0) {
      MinMaxStatistics either = values == 0 ? other : this;
      return new MinMaxStatistics(allNulls, allValues, either.min, either.max);
    }
    if (!isKnown() || !other.isKnown()) {
      return unknown(allNulls, allValues);
    }
    return new MinMaxStatistics(
        allNulls,
        allValues,
        Value.compare(min, other.min) <= 0 ? min : other.min,
        Value.compare(max, other.max) >= 0 ? max : other.max);
  }

  void write(DataType type, ByteSink out) {
    out.putVarint(nulls);
    out.putVarint(values << 1 | (isKnown() ? 1 : 0));
    if (isKnown()) {
      out.putSized(StatisticsValueCodec.encode(type, min));
      out.putSized(StatisticsValueCodec.encode(type, max));
    }
  }

  static MinMaxStatistics read(DataType type, ByteSource in) {
    long nulls = in.takeVarint();
    long marked = in.takeVarint();
    if ((marked & 1) == 0) {
      return unknown(nulls, marked >>> 1);
    }
    Value min = StatisticsValueCodec.decode(type, in.takeSized());
    return new MinMaxStatistics(
        nulls, marked >>> 1, min, StatisticsValueCodec.decode(type, in.takeSized()));
  }
}
