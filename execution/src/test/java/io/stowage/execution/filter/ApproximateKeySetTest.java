package io.stowage.execution.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.LongVector;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class ApproximateKeySetTest {
  @Property(tries = 300)
  void passesEveryKeyAndJudgesRangesAsItJudgesRows(@ForAll Random random) {
    int shift = random.nextInt(Long.SIZE);
    long[] keys = random.longs(1 + random.nextInt(300)).map(key -> key >> shift).toArray();
    ApproximateKeySet set = setOf(keys);
    assertThat(passing(set, keys)).isEqualTo(keys.length);

    long from =
        Math.clamp(keys[0] + random.nextInt(-300, 100), Long.MIN_VALUE, Long.MAX_VALUE - 200);
    long[] range = LongStream.rangeClosed(from, from + random.nextInt(200)).toArray();
    long to = range[range.length - 1];
    assertThat(set.overlaps(from, to)).isEqualTo(passing(set, range) > 0);
    assertThat(set.covers(from, to)).isEqualTo(passing(set, range) == range.length);
  }

  @Test
  void rejectsNullsAndHasFewFalsePositivesAndNoneForDenseKeys() {
    ApproximateKeySet even = setOf(LongStream.range(0, 1000).map(key -> 2 * key).toArray());
    assertThat(passing(even, LongStream.range(-5000, 5000).toArray())).isEqualTo(1000);
    assertThat(
            even.select(
                new LongVector(new long[2], new boolean[] {true, false}, 2),
                new int[] {0, 1},
                2,
                new int[2]))
        .isOne();

    Random random = new Random(1);
    assertThat(passing(setOf(random.longs(1000).toArray()), random.longs(10_000).toArray()))
        .isLessThan(200);
  }

  private static ApproximateKeySet setOf(long[] keys) {
    return ApproximateKeySet.of(
        List.of(LongVector.of(keys)),
        Arrays.stream(keys).min().orElseThrow(),
        Arrays.stream(keys).max().orElseThrow());
  }

  private static int passing(ApproximateKeySet set, long[] keys) {
    return set.select(
        LongVector.of(keys), SelectionVectors.all(keys.length), keys.length, new int[keys.length]);
  }
}
