package io.stowage.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NumericSumAccumulatorTest {
  private static final int GROUPS = 5;
  private static final int[] SCALES = {0, 2, 4, 16, 20, 37, 40, 130};
  private static final int[] BITS = {3, 30, 62, 64, 100, 124, 127, 140};

  @Property(tries = 2000)
  void sumsOfAnyScalesAndSizesAreExact(@ForAll long seed) {
    Random random = new Random(seed);
    NumericSumAccumulator sums = new NumericSumAccumulator(NumericType.PLAIN);
    sums.grow(GROUPS);
    List<Value> expected = new ArrayList<>(Collections.nCopies(GROUPS, Value.NULL));
    int scales = 1 + random.nextInt(SCALES.length);
    int sizes = 1 + random.nextInt(BITS.length);
    for (int step = 0; step < 8; step++) {
      Vector terms = terms(random, scales, sizes);
      int[] groups = random.ints(terms.size(), 0, GROUPS).toArray();
      if (random.nextBoolean()) {
        sums.add(terms, groups);
      } else {
        Arrays.fill(groups, groups[0]);
        sums.addRange(terms, 0, terms.size(), groups[0]);
      }
      for (int row = 0; row < terms.size(); row++) {
        add(expected, groups[row], terms.value(row, NumericType.PLAIN));
      }
      if (random.nextInt(4) == 0) {
        sums.combine(0, 1);
        sums.reset(1);
        add(expected, 0, expected.set(1, Value.NULL));
      }
      Vector results = sums.results(0, GROUPS);
      assertThat(
              IntStream.range(0, GROUPS).mapToObj(g -> text(results.value(g, NumericType.PLAIN))))
          .isEqualTo(expected.stream().map(NumericSumAccumulatorTest::text).toList());
    }
  }

  /** Terms of one scale, of several, or of several that are held at the greatest. */
  private static Vector terms(Random random, int scales, int sizes) {
    boolean oneScale = random.nextBoolean();
    int scale = SCALES[random.nextInt(scales)];
    List<Value> values = new ArrayList<>();
    for (int row = random.nextInt(6); row >= 0; row--) {
      BigInteger digits = new BigInteger(BITS[random.nextInt(sizes)], random);
      values.add(
          random.nextInt(5) == 0
              ? Value.NULL
              : new Value.Exact(
                  new BigDecimal(
                      random.nextBoolean() ? digits : digits.negate(),
                      oneScale ? scale : SCALES[random.nextInt(scales)])));
    }
    NumericVector terms = (NumericVector) Vector.of(NumericType.PLAIN, values);
    LongVector aligned = random.nextBoolean() ? terms.alignedAt(terms.greatestScale()) : null;
    return aligned == null || terms.hasOneScale()
        ? terms
        : NumericVector.ofAligned(aligned, terms.greatestScale(), terms.scaleOfEachRow());
  }

  private static void add(List<Value> sums, int group, Value term) {
    if (term instanceof Value.Exact(BigDecimal added)) {
      sums.set(
          group,
          sums.get(group) instanceof Value.Exact(BigDecimal sum)
              ? new Value.Exact(sum.add(added))
              : term);
    }
  }

  private static String text(Value value) {
    return value instanceof Value.Exact(BigDecimal exact) ? exact.toPlainString() : "NULL";
  }
}
