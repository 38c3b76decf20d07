package io.stowage.model.table;

import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import java.util.List;

/**
 * Statistics of one field. {@code nulls} and {@code bytes} (counted as in {@link DataSize}) are
 * exact. For whole numbers, dates and timestamps, no value lies outside {@code min} and {@code
 * max}. Everything else is approximate and is used only for estimates.
 *
 * @param min NULL if unknown, as is {@code max}
 * @param heavy the few values, if any, that account for a large share of the rows, the most
 *     frequent first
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
