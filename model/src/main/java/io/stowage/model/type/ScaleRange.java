package io.stowage.model.type;

/** The fewest and the most places among some NUMERICs. */
public record ScaleRange(int fewest, int most) {
  /** That of no numbers at all. */
  public static final ScaleRange EMPTY = new ScaleRange(Integer.MAX_VALUE, 0);

  public ScaleRange union(ScaleRange other) {
    return new ScaleRange(Math.min(fewest, other.fewest), Math.max(most, other.most));
  }

  /** Whether the values of this type need measuring before a DECIMAL can be chosen for them. */
  public static boolean isMeasuredFor(DataType type) {
    return type instanceof NumericType numeric && !numeric.isFixedWidth();
  }

  /** The widest DECIMAL of Parquet and Iceberg that has the most places, as far as one can. */
  public DataType decimal() {
    return DataType.decimal(DataType.MAX_PRECISION, Math.min(most, DataType.MAX_PRECISION));
  }
}
