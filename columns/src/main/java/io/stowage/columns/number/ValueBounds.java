package io.stowage.columns.number;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/** The least and greatest value of a vector. An operation returns null if a bound overflows. */
record ValueBounds(long min, long max) {
  static final ValueBounds UNKNOWN = new ValueBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  static ValueBounds of(LongVector vector) {
    return new ValueBounds(vector.min(), vector.max());
  }

  @Nullable ValueBounds plus(ValueBounds other) {
    long least = min + other.min;
    long most = max + other.max;
    long overflow = ((min ^ least) & (other.min ^ least)) | ((max ^ most) & (other.max ^ most));
    return overflow < 0 ? null : new ValueBounds(least, most);
  }

  @Nullable ValueBounds minus(ValueBounds other) {
    return other.min == Long.MIN_VALUE ? null : plus(new ValueBounds(-other.max, -other.min));
  }

  @Nullable ValueBounds times(ValueBounds other) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int corner = 0; corner < 4; corner++) {
      long x = corner < 2 ? min : max;
      long y = corner % 2 == 0 ? other.min : other.max;
      if (Math.multiplyHigh(x, y) != (x * y) >> 63) {
        return null;
      }
      least = Math.min(least, x * y);
      most = Math.max(most, x * y);
    }
    return new ValueBounds(least, most);
  }

  LongVector vector(long[] values, int size, VectorArena arena) {
    return LongVector.bounded(values, min, max, null, size, arena);
  }
}
