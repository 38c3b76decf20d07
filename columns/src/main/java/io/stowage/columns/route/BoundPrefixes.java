package io.stowage.columns.route;

import io.stowage.columns.compare.SortKeyPrefixes;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link SortKeyPrefixes} of one key of some range bounds. Safe for many threads. */
final class BoundPrefixes {
  /** The prefixes of some rows, and those of the bounds that can be compared with them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Compared(long[] ofRows, long[] ofBounds, Supplier<PartitionBoundIndex> index) {}

  private final class Prefixes {
    final long[] values;
    // Racing readers may each make it, which is harmless.
    private @Nullable PartitionBoundIndex index;

    Prefixes(Vector key) {
      values = prefixes.of(key);
      for (int bound = 0; bound < values.length; bound++) {
        values[bound] = lacksKey.test(bound) ? Long.MIN_VALUE : values[bound];
      }
    }

    /** Only for the first key, whose prefixes ascend. */
    PartitionBoundIndex index() {
      PartitionBoundIndex known = index;
      if (known == null) {
        known = new PartitionBoundIndex(values);
        index = known;
      }
      return known;
    }
  }

  private final Vector bounds;
  private final SortKeyPrefixes prefixes;
  private final IntPredicate lacksKey;
  private final Prefixes ofAnyKey;

  /** For NUMERICs of 64 bits and one scale, whose unscaled values are cheaper prefixes. */
  private final Map<Integer, Prefixes> byScale = new ConcurrentHashMap<>();

  BoundPrefixes(Vector bounds, SortDirection direction, IntPredicate lacksKey) {
    this.bounds = bounds;
    this.prefixes = new SortKeyPrefixes(direction);
    this.lacksKey = lacksKey;
    this.ofAnyKey = new Prefixes(bounds);
  }

  Compared with(Vector key, VectorArena arena) {
    Prefixes ofBounds = ofAnyKey;
    Vector compared = key;
    if (key instanceof NumericVector numbers && numbers.isNarrow()) {
      compared = numbers.unscaled();
      ofBounds = byScale.computeIfAbsent(numbers.scale(), this::prefixesAt);
    }
    long[] ofRows = arena.longs(key.size());
    prefixes.fill(compared, ofRows, 0);
    return new Compared(ofRows, ofBounds.values, ofBounds::index);
  }

  /** A bound that has no unscaled value at the scale ties with its neighbour, which is harmless. */
  private Prefixes prefixesAt(int scale) {
    NumericVector numbers = (NumericVector) bounds;
    return new Prefixes(
        LongVector.generate(
                numbers.size(),
                bound -> numbers.isNull(bound) ? 0 : nearestUnscaled(numbers.number(bound), scale))
            .withNulls(numbers.nulls()));
  }

  private static long nearestUnscaled(Value number, int scale) {
    if (!(number instanceof Value.Exact(BigDecimal exact))) {
      return ((Value.Real) number).value() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    BigInteger unscaled = exact.setScale(scale, RoundingMode.FLOOR).unscaledValue();
    return unscaled.bitLength() < Long.SIZE
        ? unscaled.longValue()
        : unscaled.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }
}
