package io.stowage.columns.hash;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Murmur3;
import io.stowage.model.type.DataType;

/** Computes {@link IcebergBucketHash} for whole vectors. */
public final class IcebergBucketPoints {
  private IcebergBucketPoints() {}

  public static long[] of(IcebergBucketHash function, DataType type, Vector key) {
    long[] points = new long[key.size()];
    if (key instanceof TextVector text) {
      for (int i = 0; i < points.length; i++) {
        points[i] = function.pointOf(Murmur3.of(text.bytes(), text.start(i), text.end(i)));
      }
    } else if (type.kind() == DataType.Kind.DECIMAL) {
      Int128Vector decimals = Int128Vector.widen(key);
      for (int i = 0; i < points.length; i++) {
        points[i] = function.pointOf(Murmur3.of(decimals.unscaled(i).toByteArray()));
      }
    } else {
      long[] values = ((LongVector) key).values();
      for (int i = 0; i < points.length; i++) {
        points[i] = function.pointOf(Murmur3.of(values[i]));
      }
    }
    boolean[] nulls = key.nulls();
    for (int i = 0; nulls != null && i < points.length; i++) {
      points[i] = nulls[i] ? IcebergBucketHash.NULL_POINT : points[i];
    }
    return points;
  }
}
