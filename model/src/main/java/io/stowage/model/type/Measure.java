package io.stowage.model.type;

/**
 * An amount of data in the one fixed measure behind the byte bound: a sum over rows and values (see
 * {@link DataType#width()}), so it does not depend on how rows were batched or encoded.
 */
public record Measure(long rows, long bytes) {
  /** What a row weighs before any of its values, so that rows without columns are not free. */
  public static final int ROW_BYTES = 1;

  public static final Measure ZERO = new Measure(0, 0);

  public Measure plus(Measure other) {
    return new Measure(rows + other.rows, bytes + other.bytes);
  }
}
