package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Iceberg's bucket transform as a hash function, under which every bucket is an interval.
 *
 * <p>Iceberg puts a key in bucket {@code h mod N}, where h is the key's 31-bit Murmur3 hash. Write
 * N as {@code modulus * 2^k} with an odd modulus. The bucket is then decided by {@code h mod
 * modulus} and the low k bits of h. So keys are ordered first by that remainder, and then by the
 * bits of h from the lowest up. For a modulus of 3:
 *
 * <pre>
 *   h mod 3            0               1               2
 *   bucket of 6    0       3       4       1       2       5
 *   bucket of 12 0   6   9   3   4  10   1   7   8   2   5  11
 * </pre>
 *
 * Each bucket is one of N even partitions, and counts with the same modulus nest. Iceberg keeps
 * NULL keys outside all buckets; here they share the partition of bucket 0.
 */
public record IcebergBucketHash(int modulus) implements HashFunction {
  /** Where NULL keys are routed. */
  public static final long NULL_POINT = Long.MIN_VALUE;

  /** Beyond this, the rounding in {@link #pointOf} could carry a key across a bound. */
  public static final int MAX_MODULUS = (1 << 15) - 1;

  public IcebergBucketHash {
    if (modulus < 1 || modulus > MAX_MODULUS || modulus % 2 == 0) {
      throw new IllegalArgumentException(modulus + " is not a small odd number");
    }
  }

  /** Whether Iceberg defines buckets for keys of this type. */
  public static boolean accepts(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, TEXT, DATE, TIMESTAMP, TIMESTAMPTZ, UUID, BYTEA -> true;
      case TIME, JSON, JSONB -> true;
      case DECIMAL -> ((NumericType) type).isFixedWidth();
      case BOOLEAN, DOUBLE, REAL, BYTES, INTERVAL, ARRAY -> false;
    };
  }

  /** Whether this many buckets can be described as a scheme. */
  public static boolean supports(int buckets) {
    return buckets > 0 && oddPartOf(buckets) <= MAX_MODULUS;
  }

  /** The scheme whose partitions are Iceberg's buckets. */
  public static Scheme scheme(DataType keyType, int buckets) {
    return Scheme.of(
        new Routing.Hash(new IcebergBucketHash(oddPartOf(buckets)), List.of(keyType)),
        Scheme.evenHashBounds(buckets));
  }

  /**
   * A scheme of buckets, and the coarser ones that its buckets also fit. A table of 12 buckets is
   * one of 4 too, under another modulus.
   */
  public static List<Scheme> withCoarserModuli(Scheme buckets) {
    int modulus = oddPartOf(buckets.partitions());
    DataType keyType = buckets.routing().keyTypes().getFirst();
    return IntStream.rangeClosed(1, modulus)
        .filter(divisor -> modulus % divisor == 0 && divisor < buckets.partitions())
        .mapToObj(divisor -> scheme(keyType, buckets.partitions() / divisor))
        .toList();
  }

  /** The function of a routing that follows Iceberg's buckets. */
  public static Optional<IcebergBucketHash> of(Routing routing) {
    return routing instanceof Routing.Hash(IcebergBucketHash function, List<DataType> _)
        ? Optional.of(function)
        : Optional.empty();
  }

  public static int oddPartOf(int buckets) {
    return buckets >>> Integer.numberOfTrailingZeros(buckets);
  }

  /**
   * The interval that holds all keys of one bucket. The modulus must divide {@code buckets}. If it
   * is less than their odd part, several buckets share the interval.
   */
  public RoutingInterval intervalOf(int bucket, int buckets) {
    if (buckets % modulus != 0) {
      throw new IllegalArgumentException(
          "%d buckets are not intervals under the modulus %d".formatted(buckets, modulus));
    }
    Scheme partitions =
        Scheme.of(
            new Routing.Hash(this, List.of()),
            Scheme.evenHashBounds(modulus * Integer.lowestOneBit(buckets)));
    return partitions.interval(partitions.partitionOf(RoutingPoint.ofHash(pointOf(bucket))));
  }

  @Override
  public long hash(List<Value> keys, List<DataType> keyTypes) {
    return switch (keys.getFirst()) {
      case Value.Null _ -> NULL_POINT;
      case Value.Whole(long value) -> pointOf(Murmur3.of(value));
      // A NUMERIC that Iceberg's column could not hold is in no bucket, like a NULL.
      case Value.Exact _, Value.Real _ ->
          NumericHash.unscaledFor(keys.getFirst(), keyTypes.getFirst())
              .map(unscaled -> pointOf(Murmur3.of(unscaled.toByteArray())))
              .orElse(NULL_POINT);
      case Value.Binary binary -> pointOf(Murmur3.of(binary.bytes()));
      case Value.Text(String value) -> pointOf(Murmur3.of(value.getBytes(StandardCharsets.UTF_8)));
    };
  }

  @Override
  public String name() {
    return "bucket";
  }

  /** The position of a key with this Murmur3 hash. */
  public long pointOf(int murmur) {
    int hash = murmur & Integer.MAX_VALUE;
    long stretch = Long.divideUnsigned(-1, modulus);
    // The added bit puts the point midway to the next hash's, far from any bound.
    long fraction = Long.reverse(hash) | 1L << Integer.SIZE;
    return Long.MIN_VALUE + hash % modulus * stretch + Math.unsignedMultiplyHigh(fraction, stretch);
  }
}
