package io.stowage.model.layout;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ascending bounds of a hash scheme, stored as plain numbers. Evenly spaced bounds are computed
 * from their count and not stored, so a table with a million partitions takes no extra memory.
 */
final class HashBounds extends AbstractList<RoutingPoint> implements RandomAccess {
  private final int partitions;

  /** Absent if the bounds are even. */
  private final long @Nullable [] listed;

  /** 2^64 divided by the partitions, and what is left of it. */
  private final long quotient;

  private final long remainder;

  private HashBounds(int partitions, long @Nullable [] listed) {
    this.partitions = partitions;
    this.listed = listed;
    this.quotient = Long.divideUnsigned(-1, partitions);
    this.remainder = Long.remainderUnsigned(-1, partitions) + 1;
  }

  static HashBounds even(int partitions) {
    return new HashBounds(partitions, null);
  }

  static HashBounds of(List<RoutingPoint> points) {
    return points instanceof HashBounds bounds
        ? bounds
        : of(points.stream().mapToLong(RoutingPoint::hash).toArray());
  }

  static HashBounds of(long[] hashes) {
    HashBounds even = even(hashes.length + 1);
    return IntStream.range(0, hashes.length).allMatch(i -> hashes[i] == even.hash(i))
        ? even
        : new HashBounds(hashes.length + 1, hashes);
  }

  boolean isEven() {
    return listed == null;
  }

  /**
   * Evenly spaced bound {@code i} lies (i + 1) / partitions of the way through the 2^64 hashes,
   * rounded down.
   */
  long hash(int index) {
    long numerator = index + 1L;
    return listed != null
        ? listed[index]
        : Long.MIN_VALUE + numerator * quotient + numerator * remainder / partitions;
  }

  /** As {@link Arrays#binarySearch(long[], long)}. */
  int search(long hash) {
    if (listed != null) {
      return Arrays.binarySearch(listed, hash);
    }
    // Scaling the hash to the number of partitions gives a result that is one too low where a bound
    // was rounded down.
    int passed = (int) Math.unsignedMultiplyHigh(hash - Long.MIN_VALUE, partitions);
    passed += passed < size() && hash(passed) <= hash ? 1 : 0;
    return passed > 0 && hash(passed - 1) == hash ? passed - 1 : -passed - 1;
  }

  @Override
  public RoutingPoint get(int index) {
    return RoutingPoint.ofHash(hash(Objects.checkIndex(index, size())));
  }

  @Override
  public int size() {
    return partitions - 1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HashBounds that
        ? partitions == that.partitions && Arrays.equals(listed, that.listed)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
