package io.stowage.model.table;

import io.stowage.model.type.DataSize;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Statistics of one field. {@code nulls} and {@code bytes} (counted as in {@link DataSize}) are
 * exact. For whole numbers, dates and timestamps, no value lies outside {@code min} and {@code
 * max}. Everything else is approximate and is used only for estimates.
 *
 * @param min NULL if unknown, as is {@code max}
 * @param heavy the few values, if any, that account for a large share of the rows, the most
 *     frequent first
 * @param estimated whether rows have been deleted since they were counted. Then {@code nulls} and
 *     {@code bytes} are estimates too, but each is zero only if that is exact.
 */
public record FieldStatistics(
    long nulls,
    long bytes,
    long distinct,
    Value min,
    Value max,
    List<HeavyValue> heavy,
    boolean estimated) {
  public static final FieldStatistics EMPTY =
      new FieldStatistics(0, 0, 0, Value.NULL, Value.NULL, List.of());

  public FieldStatistics {
    heavy = List.copyOf(heavy);
  }

  /** The statistics of rows that have been counted. */
  public FieldStatistics(
      long nulls, long bytes, long distinct, Value min, Value max, List<HeavyValue> heavy) {
    this(nulls, bytes, distinct, min, max, heavy, false);
  }

  /**
   * The statistics once only {@code kept} of so many {@code rows} are left, and nobody knows which.
   */
  public FieldStatistics afterDeleting(long kept, long rows) {
    if (kept == rows) {
      return this;
    }
    if (kept == 0) {
      return EMPTY;
    }
    LongUnaryOperator scaled = count -> (long) Math.ceil((double) count * kept / rows);
    return new FieldStatistics(
        Math.min(kept, scaled.applyAsLong(nulls)),
        scaled.applyAsLong(bytes),
        Math.min(distinct, kept),
        min,
        max,
        heavy.stream()
            .map(it -> new HeavyValue(it.value(), scaled.applyAsLong(it.rows())))
            .toList(),
        true);
  }

  /** Only the counts, without any value of a row. */
  FieldStatistics withoutValues() {
    return new FieldStatistics(
        nulls, bytes, distinct, Value.NULL, Value.NULL, List.of(), estimated);
  }

  /** A frequent value, and about how many rows have it. */
  public record HeavyValue(Value value, long rows) {}
}
