package io.stowage.model.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class HashBoundsTest {
  @Test
  void evenBoundsAreSearchedAsIfTheyWereListed() {
    Random random = new Random(1);
    for (int partitions : new int[] {1, 2, 3, 7, 64, 1000, 99_991, 1 << 20}) {
      HashBounds even = HashBounds.even(partitions);
      long[] listed = IntStream.range(0, even.size()).mapToLong(even::hash).toArray();
      LongStream near =
          Arrays.stream(listed).flatMap(bound -> LongStream.of(bound - 1, bound, bound + 1));
      LongStream anywhere =
          LongStream.concat(random.longs(1000), LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE));
      assertThat(
              LongStream.concat(near, anywhere)
                  .filter(hash -> even.search(hash) != Arrays.binarySearch(listed, hash)))
          .isEmpty();
      assertThat(HashBounds.of(listed).isEven()).isTrue();
    }
  }
}
