package io.stowage.model.type;

/**
 * A number of rows and their uncompressed size. The size is a sum over rows and values (see {@link
 * DataType#width()}), so it does not depend on how rows are batched or encoded. The bound on
 * shuffled bytes is stated in this measure.
 */
public record DataSize(long rows, long bytes) {
  /**
   * The bytes that each row counts for in addition to its values, so that rows without columns are
   * not free.
   */
  public static final int ROW_BYTES = 1;

  public static final DataSize ZERO = new DataSize(0, 0);

  public DataSize plus(DataSize other) {
    return new DataSize(rows + other.rows, bytes + other.bytes);
  }
}
