package io.stowage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.route.PartitionRouter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares our routing of buckets with Iceberg's own transform. */
class BucketRoutingTest {
  private static final int KEYS = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6, 7, 16, 48, 1000, 4096, 32767, 131068})
  void eachOfIcebergsBucketsIsOnePartition(int buckets) {
    Random random = new Random(buckets);
    check(buckets, DataType.BIGINT, () -> new Value.Whole(random.nextLong()));
    check(buckets, DataType.INTEGER, () -> new Value.Whole(random.nextInt()));
    check(buckets, DataType.DATE, () -> new Value.Whole(random.nextInt(-40_000, 40_000)));
    check(buckets, DataType.TIMESTAMP, () -> new Value.Whole(random.nextLong() >> 8));
    check(buckets, DataType.decimal(9, 2), () -> decimal(random, 29));
    check(buckets, DataType.decimal(38, 2), () -> decimal(random, 120));
    check(
        buckets,
        DataType.TEXT,
        () ->
            new Value.Text(
                "é𝄞x".repeat(random.nextInt(4)) + random.nextInt(1 << random.nextInt(30))));
  }

  @Test
  void bucketsLieWithinTheIntervalsOfEveryOddDivisor() {
    Function<Object, Integer> transform =
        Transforms.bucket(90).bind(IcebergTypes.toIceberg(DataType.BIGINT));
    for (int modulus : List.of(1, 3, 5, 9, 15, 45)) {
      IcebergBucketHash function = new IcebergBucketHash(modulus);
      Scheme scheme = IcebergBucketHash.scheme(DataType.BIGINT, 2 * modulus);
      for (long key = 0; key < KEYS; key++) {
        RoutingPoint point = scheme.routing().pointOf(List.of(new Value.Whole(key)));
        assertThat(scheme.interval(scheme.partitionOf(point)))
            .isEqualTo(function.intervalOf(transform.apply(key), 90));
      }
    }
  }

  private static Value decimal(Random random, int mostBits) {
    BigInteger digits = new BigInteger(random.nextInt(mostBits), random);
    return new Value.Exact(new BigDecimal(random.nextBoolean() ? digits : digits.negate(), 2));
  }

  private static void check(int buckets, DataType type, Supplier<Value> source) {
    Type icebergType = IcebergTypes.toIceberg(type);
    Function<Object, Integer> transform = Transforms.bucket(buckets).bind(icebergType);
    Scheme scheme = IcebergBucketHash.scheme(type, buckets);
    IcebergBucketHash function = IcebergBucketHash.of(scheme.routing()).orElseThrow();
    List<Value> keys =
        Stream.concat(Stream.of(Value.NULL), Stream.generate(source).limit(KEYS)).toList();
    int[] partitions =
        PartitionRouter.of(scheme).partitions(Batch.of(keys.size(), Vector.of(type, keys)));
    for (int i = 0; i < partitions.length; i++) {
      Object key = IcebergTypes.toIceberg(icebergType, keys.get(i));
      assertThat(scheme.interval(partitions[i]))
          .isEqualTo(function.intervalOf(key == null ? 0 : transform.apply(key), buckets));
      assertThat(scheme.partitionOf(scheme.routing().pointOf(List.of(keys.get(i)))))
          .isEqualTo(partitions[i]);
    }
  }
}
