package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.VectorArena;
import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeDoubleSumsTest {
  @Test
  void roundsTheExactSumOnceOrDeclines() {
    Random random = new Random(1);
    int answered = 0;
    for (int round = 0; round < 300; round++) {
      int rows = 1 + random.nextInt(round % 10 == 0 ? 4096 : 60);
      int spread = 1 + random.nextInt(50);
      int lowest = random.nextInt(-60, 60);
      double bias = random.nextBoolean() ? 1 : -0.5;
      double[] values =
          random
              .doubles(rows)
              .map(x -> Math.scalb(x + bias, lowest + random.nextInt(spread)))
              .toArray();
      int[] counted = random.ints(rows, 0, 9).map(Integer::signum).toArray();
      int[] from = {0, 0, rows / 3, rows - 1};
      int[] to = {0, rows, rows / 2, rows};
      RowRanges ranges =
          new RowRanges(from, to, from.length, new RowRanges.Shape.Any(), VectorArena.HEAP);

      double[] sums = RangeDoubleSums.of(values, counted, rows, ranges);

      for (int i = 0; sums != null && i < from.length; i++, answered++) {
        BigDecimal exact =
            IntStream.range(from[i], to[i])
                .mapToObj(row -> new BigDecimal(values[row] * counted[row]))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        assertThat(sums[i]).isEqualTo(exact.doubleValue());
      }
    }
    assertThat(answered).isBetween(500, 1100);
  }
}
