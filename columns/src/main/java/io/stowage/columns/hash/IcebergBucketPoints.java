package io.stowage.columns.hash;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Murmur3;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;

/** Computes {@link IcebergBucketHash} for whole vectors. */
public final class IcebergBucketPoints {
  private IcebergBucketPoints() {}

  public static long[] of(IcebergBucketHash function, DataType type, Vector key) {
    long[] points = new long[key.size()];
    if (key instanceof TextVector text) {
      for (int i = 0; i < points.length; i++) {
        points[i] = function.pointOf(Murmur3.of(text.bytes(), text.start(i), text.end(i)));
      }
    } else if (key instanceof NumericVector numbers) {
      List<DataType> types = List.of(type);
      Arrays.setAll(points, i -> function.hash(List.of(numbers.number(i)), types));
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
