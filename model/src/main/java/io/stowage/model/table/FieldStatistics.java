package io.stowage.model.table;

import io.stowage.model.type.Measure;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * What one field holds. {@code nulls} and {@code bytes}, in the fixed {@link Measure}, are exact,
 * and no value lies outside {@code min} and {@code max} where these are whole numbers, dates or
 * timestamps. The rest only guides estimates.
 *
 * @param min NULL if unknown, as is {@code max}
 * @param heavy the few values, if any, that hold a large share of the rows, heaviest first
 */
public record FieldStatistics(
    long nulls, long bytes, long distinct, Value min, Value max, List<HeavyValue> heavy) {
  public static final FieldStatistics EMPTY =
      new FieldStatistics(0, 0, 0, Value.NULL, Value.NULL, List.of());

  public FieldStatistics {
    heavy = List.copyOf(heavy);
  }

  /** A frequent value, and about how many rows have it. */
  public record HeavyValue(Value value, long rows) {}
}
